import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.identity.Authority;
import java.io.IOException;
import java.nio.file.Path;

/** Prints a signed policy. Arguments: authority directory, channel, day count and version. */
public final class SignPolicy {
  private SignPolicy() {}

  public static void main(String[] arguments) throws IOException {
    System.out.print(
        RetentionPolicies.signPolicy(
            Authority.loadKey(Path.of(arguments[0])),
            arguments[1],
            Integer.parseInt(arguments[2]),
            Long.parseLong(arguments[3])));
  }
}
