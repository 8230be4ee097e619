import io.balticrelay.node.Credentials;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Path;

/** Enrolls devices that never run, and prints each id and credential. Takes AUTHORITY_DIR COUNT. */
public final class EnrollDevices {
  private EnrollDevices() {}

  public static void main(String[] arguments) throws IOException {
    Authority authority = Authority.loadKey(Path.of(arguments[0]));
    for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
      Credential credential = authority.enrollDevice(DeviceClass.PHONE).getCredential();
      System.out.println(credential.getMemberId() + " " + Credentials.formatCredential(credential));
    }
  }
}
