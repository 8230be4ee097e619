package io.balticrelay.node.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An approval has the deployment's secret, so no text that may be logged repeats it. */
final class ApprovalSecrecyTest {
  private final Authority authority = Authority.fromSeed(1);

  @Test
  void toStringOmitsTheAuthorityKey() {
    Credential credential = authority.enrollDevice(DeviceClass.PHONE).getCredential();
    String authorityKey = "k".repeat(CryptoProvider.KEY_BYTES);
    Enrollment.Approval approval =
        new Enrollment.Approval(
            credential, ByteString.copyFromUtf8(authorityKey), DeviceClass.PHONE, ByteString.EMPTY);

    assertThat(approval.toString()).doesNotContain(authorityKey);
  }

  @Test
  void refusalOmitsTheApproval(@TempDir Path directory) throws IOException {
    String request = Enrollment.createRequest(directory.resolve("other"), DeviceClass.PHONE);
    String approval = Enrollment.approveRequest(authority, request, null);
    Path dataDirectory = directory.resolve("phone");
    Enrollment.createRequest(dataDirectory, DeviceClass.PHONE);

    for (String text : List.of(approval, "x" + approval, approval + "*", approval + "AAAA")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Enrollment.installApproval(dataDirectory, text))
          .satisfies(refusal -> assertThat(refusal.getMessage()).doesNotContainPattern("\\S{32}"));
    }
  }
}
