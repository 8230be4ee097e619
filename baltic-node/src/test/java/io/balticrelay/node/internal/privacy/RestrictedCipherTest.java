package io.balticrelay.node.internal.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.protocol.identity.DeviceClass;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.Security;
import org.junit.jupiter.api.Test;

/**
 * A JDK that refuses an unsigned provider does so in {@link javax.crypto.Cipher}. The limited
 * policy makes OpenJDK refuse AES-256 in the same class.
 */
final class RestrictedCipherTest {
  @Test
  void encryptsWhereTheJdkRefusesTheCipher() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) {
      Security.setProperty("crypto.policy", "limited");
      ChannelCrypto crypto =
          new ChannelCrypto(Authority.fromSeed(1).deriveDevice(0, DeviceClass.PHONE), "hr");
      ByteString key = ByteString.copyFrom(crypto.deriveSecret("test"));
      ByteString envelope = crypto.sealKey(key, key.substring(0, KeyEpoch.ID_BYTES), key);
      assertThat((Object) crypto.openKey(key, envelope)).isEqualTo(key);
    }
  }
}
