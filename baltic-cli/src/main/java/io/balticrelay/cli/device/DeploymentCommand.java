package io.balticrelay.cli.device;

import io.balticrelay.cli.http.Json;
import io.balticrelay.node.identity.Authority;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code baltic deployment}. */
@Command(name = "deployment", description = "Manage a deployment's authority key.")
public final class DeploymentCommand {
  @Command(
      name = "create",
      description = "Create the key that enrolls and revokes devices. Running nodes never need it.",
      footer = {"", "Example:", "  baltic deployment create authority"})
  void createDeployment(
      @Parameters(paramLabel = "AUTHORITY_DIR", description = "The directory for the key.")
          Path directory,
      @Mixin JsonOption json)
      throws IOException {
    String id = Authority.createKey(directory).getDeploymentId();
    json.printResult("created deployment " + id + " in " + directory, Json.createObject("id", id));
  }
}
