package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.AuthorityAttestations;
import io.balticrelay.node.Credentials;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.Revocations;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.identity.EnrolledDevice;
import io.balticrelay.node.identity.Enrollment;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic device}. */
@Command(name = "device", description = "Enroll, list and revoke devices.")
public final class DeviceCommand {
  private static final int MAX_TEXT_BYTES = 4096;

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
      @Mixin ClassOption device,
      @Mixin NameOption display,
      @Mixin ContactsOption contacts,
      @Mixin JsonOption json)
      throws IOException {
    contacts.checkContacts();
    checkDataDirectory(data.directory);
    DeviceIdentity identity =
        Authority.loadKey(deployment.directory)
            .enrollDevice(device.deviceClass, display.name, data.directory);
    contacts.writeContacts(data.directory);
    json.printResult(
        "enrolled member " + identity.getMemberId() + " in " + data.directory,
        describeIdentity(identity));
  }

  @Command(
      name = "request",
      description = "On the device: create its key, and print a request for 'device approve'.",
      footer = {
        "",
        "Example:",
        "  baltic device request --data phone1 --class phone > request.txt"
      })
  void requestEnrollment(@Mixin DataOption data, @Mixin ClassOption device, @Mixin JsonOption json)
      throws IOException {
    checkDataDirectory(data.directory);
    String request = Enrollment.createRequest(data.directory, device.deviceClass);
    MemberId member = Enrollment.getMemberId(request);
    System.err.println("this device is member " + member);
    json.printResult(request, Json.createObject("id", member, "request", request));
  }

  @Command(
      name = "approve",
      description = "At the authority: add a device to the roster, and print its approval.",
      footer = {
        "",
        "Example:",
        "  baltic device approve --deployment authority --name Anna < request.txt"
      })
  void approveRequest(
      @Mixin DeploymentOption deployment,
      @Mixin NameOption display,
      @Parameters(
              paramLabel = "REQUEST",
              arity = "0..1",
              description = "The output of 'device request'. Default: standard input.")
          @Nullable String argument,
      @Mixin JsonOption json)
      throws IOException {
    Authority authority = Authority.loadKey(deployment.directory);
    String request = readText(argument);
    String approval;
    try {
      approval = Enrollment.approveRequest(authority, request, display.name);
    } catch (IllegalStateException e) {
      throw new IOException("not approved: " + e.getMessage(), e);
    }
    MemberId member = Enrollment.getMemberId(request);
    System.err.println(
        "approved member " + member + " of deployment " + authority.getDeploymentId());
    json.printResult(approval, Json.createObject("id", member, "approval", approval));
  }

  @Command(
      name = "install",
      description = "On the device: complete the enrollment with the authority's approval.",
      footer = {"", "Example:", "  baltic device install --data phone1 < approval.txt"})
  void installApproval(
      @Mixin DataOption data,
      @Mixin ContactsOption contacts,
      @Parameters(
              paramLabel = "APPROVAL",
              arity = "0..1",
              description = "The output of 'device approve'. Default: standard input.")
          @Nullable String argument,
      @Mixin JsonOption json)
      throws IOException {
    contacts.checkContacts();
    DeviceIdentity identity = Enrollment.installApproval(data.directory, readText(argument));
    contacts.writeContacts(data.directory);
    json.printResult(
        "enrolled member "
            + identity.getMemberId()
            + " of deployment "
            + identity.getDeploymentId(),
        describeIdentity(identity));
  }

  @Command(
      name = "credential",
      description = "On the device: print its credential, for 'channel add-member --credential'.",
      footer = {"", "Example:", "  baltic device credential --data phone1"})
  void printCredential(@Mixin DataOption data, @Mixin JsonOption json) throws IOException {
    DeviceIdentity identity = DeviceIdentity.loadIdentity(data.directory);
    String credential = Credentials.formatCredential(identity.getCredential());
    json.printResult(
        credential, Json.createObject("id", identity.getMemberId(), "credential", credential));
  }

  @Command(
      name = "list",
      description = "Print the authority's roster. It lacks devices that release 0.1.0 enrolled.",
      footer = {"", "Example:", "  baltic device list --deployment authority"})
  void listDevices(@Mixin DeploymentOption deployment, @Mixin JsonOption json) throws IOException {
    for (EnrolledDevice device : Authority.loadKey(deployment.directory).listDevices()) {
      json.printResult(
          String.format(
              "%s  %-6s  %-7s  %s",
              device.id(),
              device.deviceClass().name().toLowerCase(Locale.ROOT),
              device.isRevoked() ? "revoked" : "active",
              Objects.toString(device.name(), "-")),
          Json.createObject(
              "id",
              device.id(),
              "deviceClass",
              device.deviceClass(),
              "name",
              device.name(),
              "revoked",
              device.isRevoked()));
    }
  }

  private static Map<String, Object> describeIdentity(DeviceIdentity identity) {
    return Json.createObject(
        "id", identity.getMemberId(),
        "deviceClass", identity.getDeviceClass(),
        "name", identity.getDisplayName(),
        "deployment", identity.getDeploymentId());
  }

  private static String readText(@Nullable String argument) throws IOException {
    return argument == null || argument.equals("-")
        ? new String(System.in.readNBytes(MAX_TEXT_BYTES), StandardCharsets.UTF_8)
        : argument;
  }

  private static void checkDataDirectory(Path directory) {
    if (Authority.hasKey(directory)) {
      throw new IllegalArgumentException(
          directory + " holds a deployment's authority key; use another directory for --data");
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Sign a revocation. Devices that have received it give the member no link. Its earlier messages remain.",
        "With --data, a running node spreads it. Otherwise it is only printed, for POST /v1/revocations on any node."
      },
      footer = {
        "",
        "Example:",
        "  baltic device revoke --deployment authority --data laptop1 5f0c6a1e9b3d2c47"
      })
  void revokeDevice(
      @Mixin DeploymentOption deployment,
      @Mixin StatementSubmission submission,
      @Parameters(paramLabel = "MEMBER_ID", description = "The id that enroll and status print.")
          String memberId,
      @Option(names = "--force", description = "Revoke an id that is not in the roster.")
          boolean isForced,
      @Mixin JsonOption json)
      throws IOException {
    MemberId member = MemberId.parse(memberId);
    Authority authority = Authority.loadKey(deployment.directory);
    if (!isForced && !authority.hasDevice(member)) {
      throw new IllegalArgumentException(
          "member "
              + member
              + " is not in the roster; check the id with 'baltic device list'."
              + " A device that release 0.1.0 enrolled is in no roster: revoke it with --force");
    }
    ApiClient client = submission.findClient();
    Revocation signedRevocation = authority.signRevocation(member);
    String revocation = Revocations.format(signedRevocation);
    Map<String, Object> fields =
        Json.createObject("id", member, "revocation", revocation, "submitted", client != null);
    System.err.println(
        "a revocation binds only the devices that have received it; the others still accept member "
            + member
            + " and its changes to private channels");
    // The roster is marked last, so that it lists no device as revoked whose revocation is lost.
    if (client == null) {
      System.err.println(
          "not in effect until a node receives it: use --data or POST /v1/revocations");
      json.printResult(revocation, fields);
      if (!System.out.checkError()) {
        markRevoked(authority, member);
      }
      return;
    }
    attestAdditions(client, authority, signedRevocation);
    client.postText("/v1/revocations", revocation);
    markRevoked(authority, member);
    submission.requireConfirmation(client, "/v1/revocations", "revocation");
    json.printResult("revoked member " + member, fields);
  }

  /**
   * Attests the additions by the revoked device that the node has. A failure prevents no
   * revocation.
   */
  private static void attestAdditions(
      ApiClient client, Authority authority, Revocation revocation) {
    MemberId member = revocation.member();
    try {
      JsonNode requests =
          client.sendRequest("GET", "/v1/attestation-requests/" + member).path("requests");
      if (requests.isEmpty() || !authority.reserveAttestation(revocation)) {
        return;
      }
      for (JsonNode request : requests) {
        client.postText(
            "/v1/attestations",
            AuthorityAttestations.signAttestation(authority, revocation, request.asText()));
      }
    } catch (IOException | RuntimeException e) {
      System.err.println(
          "cannot attest the rosters of the private channels that member "
              + member
              + " administers; run 'baltic channel set-administrator' for each: "
              + ExitCodes.describeFailure(e));
    }
  }

  private static void markRevoked(Authority authority, MemberId member) throws IOException {
    try {
      authority.revokeDevice(member);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "the revocation is issued, but the roster does not show it: "
              + ExitCodes.describeFailure(Objects.requireNonNull(e.getCause())),
          e);
    }
  }

  static final class DeploymentOption {
    @Option(
        names = "--deployment",
        required = true,
        paramLabel = "AUTHORITY_DIR",
        description = "The directory of 'deployment create'.")
    Path directory = Path.of("");
  }

  static final class ClassOption {
    @Option(
        names = "--class",
        required = true,
        paramLabel = "phone|laptop",
        description = "A laptop is expected to stay online and to forward for others.")
    DeviceClass deviceClass = DeviceClass.PHONE;
  }

  static final class NameOption {
    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "The display name that readers see beside the device's messages.")
    @Nullable String name;
  }

  static final class ContactsOption {
    @Option(
        names = "--contact",
        paramLabel = "HOST:PORT",
        description = "A public member to write to identity/contacts. Repeatable.")
    List<String> contacts = new ArrayList<>();

    void checkContacts() {
      contacts.forEach(Addresses::parseContact);
    }

    void writeContacts(Path dataDirectory) throws IOException {
      if (!contacts.isEmpty()) {
        new NodeConfiguration(dataDirectory).writeContacts(contacts);
      }
    }
  }
}
