package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** The checks of {@code baltic doctor} that name the causes in the status's networkProblems. */
final class NetworkChecks {
  /** The text of one cause. The message may have a placeholder for the contact's addresses. */
  private record Explanation(String message, String advice) {}

  private NetworkChecks() {}

  /** Returns a finding for each problem: an error if the node has no link, else a warning. */
  static List<Finding> checkNetwork(JsonNode status) {
    List<Finding> findings = new ArrayList<>();
    for (JsonNode problem : status.path("networkProblems")) {
      String cause = problem.path("cause").asText();
      List<String> addresses = new ArrayList<>();
      problem.path("addresses").forEach(address -> addresses.add(address.asText()));
      Explanation explanation = explainCause(cause);
      String detail = problem.path("detail").asText();
      boolean isError = status.path("links").isEmpty();
      findings.add(
          new Finding(
              "network",
              isError ? Finding.Level.ERROR : Finding.Level.WARNING,
              detail.isEmpty()
                  ? explanation.message().replace("{}", String.join(", ", addresses))
                  : detail,
              explanation.advice()));
    }
    return findings;
  }

  private static Explanation explainCause(String cause) {
    return switch (cause) {
      case "unresolvable_name" ->
          new Explanation(
              "DNS cannot resolve the name of contact {}",
              "Check its spelling and this network's DNS server, or configure an IP address.");
      case "no_route" ->
          new Explanation(
              "this device has no route to contact {}",
              "Connect to a network. If it has only IPv4 or only IPv6, configure a contact address of that family.");
      case "no_response" ->
          new Explanation(
              "contact {} responds neither on UDP nor on TCP",
              "Check its address and port, that it is running, and that no firewall or captive portal blocks it.");
      case "version_mismatch" ->
          new Explanation(
              "version mismatch: contact {} runs an incompatible release, such as 0.1.0",
              "Upgrade the older side. This release connects to no earlier one.");
      case "incompatible_dialer" ->
          new Explanation(
              "version mismatch: {} dials this device with an incompatible release, such as 0.1.0",
              "Upgrade the older side. This release connects to no earlier one.");
      case "intercepted" ->
          new Explanation(
              "a captive portal, a proxy or another server answers in place of contact {}",
              "Sign in to this network in a browser, use another network, or check the contact's address.");
      case "untrusted_contact" ->
          new Explanation(
              "contact {} belongs to another deployment, or is revoked",
              "Compare identity/authority.pub on both devices, or configure another contact.");
      case "refused_by_contact" ->
          new Explanation(
              "contact {} refuses this device",
              "Check that this device is not revoked, that both are in one deployment, and that the contact is public.");
      case "contact_overloaded" ->
          new Explanation(
              "contact {} is overloaded",
              "The node retries by itself. If this lasts, add public members.");
      case "udp_blocked" ->
          new Explanation(
              "UDP is blocked: the node uses TCP to public members, and their relays to the others",
              "Allow outbound UDP for direct and faster links.");
      case "udp_throttled" ->
          new Explanation(
              "this network throttles UDP: the node uses TCP to public members, and their relays to the others",
              "Lift the limit on UDP, or use another network, for direct links.");
      case "no_relay" ->
          new Explanation(
              "links need a relay, and no public member is reachable",
              "Start a public member, or restore the path to one.");
      case "no_direct_path" ->
          new Explanation(
              "some links are relayed because no direct path works",
              "The usual causes are Wi-Fi client isolation, a firewall, or IPv4 at one end and IPv6 at the other.");
      case "invite_failed" ->
          new Explanation(
              "the latest invite gave no link",
              "Put both devices on one LAN, or give them a contact, and try again.");

      default -> new Explanation(cause + " {}", "This command is older than the node: upgrade it.");
    };
  }
}
