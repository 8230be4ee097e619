package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a log that has an author's messages 1 and 11, and whose peers had pruned the others. */
class PrunedStreamIT {
  @Test
  void endsStreamsAtGapAndResumesAfterIt(@TempDir Path directory) throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      writeLogWithGap(fleet.enrollDevice("phone"), false);
      TestClient client = fleet.startNode("phone", "--offline", "--follow", CHANNEL).client();

      for (String path : List.of("/v1/messages", "/v1/channels/" + CHANNEL + "/messages")) {
        String lines = client.sendRequest("GET", path + "?follow=true").body();
        assertThat(lines.strip()).hasLineCount(1);
        String cursor = TestClient.parseJson(lines).path("cursor").asText();

        HttpResponse<String> plainRead = client.sendRequest("GET", path);
        assertThat(plainRead.body()).isEqualToIgnoringNewLines(lines);
        assertThat(plainRead.headers().firstValue("Baltic-Truncated")).hasValue("pruned");

        String startCursor = plainRead.headers().firstValue("Baltic-Cursor").orElseThrow();
        assertThat(client.sendRequest("GET", path + "?cursor=" + startCursor).body())
            .isEqualTo(plainRead.body());

        HttpResponse<String> refusal = client.sendRequest("GET", path + "?cursor=" + cursor);
        JsonNode error = TestClient.parseJson(refusal.body());
        assertThat(refusal.statusCode()).isEqualTo(410);
        assertThat(error.path("code").asText()).isEqualTo("pruned");

        assertThat(readRawResponse(directory.resolve("phone"), path, "")).endsWith("\r\n0\r\n\r\n");
        assertThat(readRawResponse(directory.resolve("phone"), path, "TE: trailers\r\n"))
            .endsWith("0\r\nBaltic-Resume-Cursor: " + error.path("cursor").asText() + "\r\n\r\n");

        String name = path.contains(CHANNEL) ? "after" : "cursor";
        HttpResponse<String> rest =
            client.sendRequest("GET", path + "?" + name + "=" + error.get(name).asText());
        assertThat(TestClient.parseJson(rest.body()).path("sequence").asInt()).isEqualTo(11);
        assertThat(rest.headers().firstValue("Baltic-Truncated")).isEmpty();
        assertThat(rest.headers().allValues("Baltic-Resume"))
            .isEqualTo(name.equals("after") ? List.of("unverified") : List.of());
      }

      ProcessFleet.Result result = fleet.runCommand("tail", "--data", "phone", CHANNEL);
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output()).hasLineCount(1);
      String resumeCursor = result.error().replaceAll("(?s).*resume from cursor (\\S+).*", "$1");
      assertThat(
              fleet.runSuccessfully("tail", "--data", "phone", CHANNEL, "--cursor", resumeCursor))
          .startsWith("3");
    }
  }

  @Test
  void deliversBackfillOnlyOnRequest(@TempDir Path directory) throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      writeLogWithGap(fleet.enrollDevice("phone"), true);
      TestClient client = fleet.startNode("phone", "--offline", "--follow", CHANNEL).client();
      String path = "/v1/channels/" + CHANNEL + "/messages?after=3";

      assertThat(client.sendRequest("GET", path).body()).isBlank();
      JsonNode message =
          TestClient.parseJson(client.sendRequest("GET", path + "&backfill=true").body());
      assertThat(message.path("sequence").asInt()).isEqualTo(2);
      assertThat(message.path("backfill").asBoolean()).isTrue();
      assertThat(
              fleet.runSuccessfully(
                  "tail", "--data", "phone", CHANNEL, "--after", "3", "--backfill"))
          .contains("(backfill)");
    }
  }

  /** The JDK's clients do not expose trailers. */
  private static String readRawResponse(Path dataDirectory, String path, String headerLines)
      throws IOException {
    InetSocketAddress address =
        Addresses.parse(Files.readString(dataDirectory.resolve("identity/api-address")).strip());
    String request =
        "GET "
            + path
            + " HTTP/1.1\r\nHost: localhost\r\n"
            + headerLines
            + "Connection: close\r\nAuthorization: Bearer "
            + DeviceIdentity.readApiToken(dataDirectory)
            + "\r\n\r\n";
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static void writeLogWithGap(Path dataDirectory, boolean hasBackfill) throws IOException {
    DeviceIdentity author = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE);
    ChannelId channel = ChannelId.fromName(CHANNEL);
    Hash floorHash = new Hash(1, 2, 3, 4);
    try (DiskStore store =
        DiskStore.open(
            dataDirectory.resolve("store"),
            DeviceIdentity.loadIdentity(dataDirectory).getMemberId(),
            Runnable::run,
            Runnable::run)) {
      ChannelLog log = store.openLog(channel);
      VerifiedRange first =
          author.signRange(channel, 1, Hash.ZERO, List.of(new Post(1, ByteBuffer.allocate(1))));
      log.appendRange(first);
      FeedFloor floor = new FeedFloor(author.getCredential(), 10, floorHash, 0);
      log.addFloor(floor, true);
      log.appendRange(
          author.signRange(channel, 11, floorHash, List.of(new Post(11, ByteBuffer.allocate(1)))));
      if (hasBackfill) {
        log.addFloor(floor.withReason(FeedFloor.Reason.PRUNED), false);
        log.appendRange(
            author.signRange(
                channel, 2, first.getLastHash(), List.of(new Post(2, ByteBuffer.allocate(1)))));
      }
    }
  }
}
