package io.balticrelay.cli.device;

import io.balticrelay.cli.http.Json;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.Revocations;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic device}. */
@Command(name = "device", description = "Enroll and revoke devices.")
public final class DeviceCommand {
  @Command(
      name = "enroll",
      description = "Create a device's key, credential and API token in DATA_DIR/identity.",
      footer = {
        "",
        "Example:",
        "  baltic device enroll --deployment authority --data phone1 --class phone"
      })
  void enrollDevice(
      @Mixin DeploymentOption deployment,
      @Mixin DataOption data,
      @Option(
              names = "--class",
              required = true,
              paramLabel = "phone|laptop",
              description = "A laptop is expected to stay online and to forward for others.")
          DeviceClass deviceClass,
      @Option(
              names = "--contact",
              paramLabel = "HOST:PORT",
              description = "A public member to write to identity/contacts. Repeatable.")
          @Nullable List<String> contacts,
      @Mixin JsonOption json)
      throws IOException {
    if (contacts != null) {
      contacts.forEach(Addresses::parseContact);
    }
    if (Authority.hasKey(data.directory)) {
      throw new IllegalArgumentException(
          data.directory + " holds a deployment's authority key; use another directory for --data");
    }
    DeviceIdentity identity = Authority.loadKey(deployment.directory).enrollDevice(deviceClass);
    identity.saveIdentity(data.directory);
    if (contacts != null) {
      new NodeConfiguration(data.directory).writeContacts(contacts);
    }
    json.printResult(
        "enrolled member " + identity.getMemberId() + " in " + data.directory,
        Json.createObject("id", identity.getMemberId(), "deviceClass", deviceClass));
  }

  @Command(
      name = "revoke",
      description = {
        "Sign a revocation, after which the member gets no link. Its earlier messages remain.",
        "With --data, a running node spreads it. Otherwise it is only printed, for POST /v1/revocations on any node."
      },
      footer = {
        "",
        "Example:",
        "  baltic device revoke --deployment authority --data laptop1 5f0c6a1e9b3d2c47"
      })
  void revokeDevice(
      @Mixin DeploymentOption deployment,
      @Option(
              names = "--data",
              paramLabel = "DATA_DIR",
              description = "The data directory of a running node of another member.")
          @Nullable Path dataDirectory,
      @Parameters(paramLabel = "MEMBER_ID", description = "The id that enroll and status print.")
          String memberId,
      @Mixin JsonOption json)
      throws IOException {
    MemberId member = MemberId.parse(memberId);
    String revocation =
        Revocations.format(Authority.loadKey(deployment.directory).revokeDevice(member));
    if (dataDirectory != null) {
      ApiClient.forDataDirectory(dataDirectory).postText("/v1/revocations", revocation);
    } else {
      System.err.println(
          "not in effect until a node receives it: use --data or POST /v1/revocations");
    }
    json.printResult(
        dataDirectory == null ? revocation : "revoked member " + member,
        Json.createObject(
            "id", member, "revocation", revocation, "submitted", dataDirectory != null));
  }

  static final class DeploymentOption {
    @Option(
        names = "--deployment",
        required = true,
        paramLabel = "AUTHORITY_DIR",
        description = "The directory of 'deployment create'.")
    Path directory = Path.of("");
  }
}
