package io.balticrelay.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.protocol.overlay.NatType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadReaderTest {
  private static final String SETUP =
      """
      {"type":"workload","version":1,"name":"test","seed":7,"duration_s":600}
      {"type":"device","id":"a","class":"laptop","nat":"public","channels":["x"],"down_mbit_s":100,"online":true,"synced_until_s":0}
      {"type":"device","id":"b","class":"phone","nat":"symmetric","channels":["x"],"online":false,"synced_until_s":null}
      """;
  private static final String BODY =
      """
      {"type":"history","channel":"x","from_s":-60,"to_s":0,"size":10,"counts":{"a":3}}
      {"type":"post","t":1.5,"device":"a","channel":"x","size":65536}
      {"type":"put","t":1.6,"device":"a","channel":"x","size":300000}
      {"type":"post","t":1.6,"device":"a","channel":"x","size":100}
      {"type":"open","t":1.7,"device":"a","attachment":0}
      {"type":"snapshot","t":2,"device":"a"}
      {"type":"offline","t":2,"device":"a","mode":"silent"}
      {"type":"offline","t":3,"device":"a","mode":"kill"}
      {"type":"online","t":4,"device":"a","disk":"snapshot"}
      {"type":"follow","t":5,"device":"a","channel":"y"}
      {"type":"unfollow","t":5,"device":"a","channel":"x"}
      {"type":"pause","t":6,"device":"a"}
      {"type":"resume","t":7,"device":"a"}
      {"type":"rebind","t":8,"device":"a"}
      {"type":"link","t":9,"device":"a","delay_ms":300}
      {"type":"partition","t":10,"groups":[["b"]]}
      {"type":"heal","t":11}
      """;

  @TempDir Path directory;

  private Workload readText(String text) throws IOException {
    return WorkloadReader.readWorkload(Files.writeString(directory.resolve("input.jsonl"), text));
  }

  @Test
  void readsEveryRecordType() throws IOException {
    Workload workload = readText(SETUP + BODY);
    assertThat(workload.getEvents())
        .hasSize(16)
        .contains(
            new Event.Post(1_500_000, 0, 0, 65_536, workload.getMessages(0).getPostId(3)),
            new Event.Put(1_600_000, 0, 0, 300_000, workload.getMessages(0).getPostId(4)),
            new Event.Open(1_700_000, 0, workload.getMessages(0).getPostId(4)),
            new Event.Online(4_000_000, 0, Event.Disk.SNAPSHOT, true, Event.Online.BUSIEST_CHANNEL),
            new Event.LinkChange(9_000_000, 0, new AccessLink(100, AccessLink.NO_CAP, 300, 0)));
    assertThat(workload.getInitialMessageCount(0, 0)).isEqualTo(3);
    assertThat(workload.getInitialMessageCount(1, 0)).isZero();
    assertThat(workload.getMessages(0).getSequence(3)).isEqualTo(4);
  }

  @Test
  void readsBackWhatItWroteWithCompression() throws IOException {
    Workload expected = readText(SETUP + BODY);
    WorkloadWriter.writeWorkload(expected, directory.resolve("copy.gz"));
    Workload copy = WorkloadReader.readWorkload(directory.resolve("copy.gz"));
    assertThat(copy.getDevices()).isEqualTo(expected.getDevices());
    assertThat(copy.getHistories()).isEqualTo(expected.getHistories());
    assertThat(copy.getEvents()).isEqualTo(expected.getEvents());
  }

  @Test
  void ignoresByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    assertThat(readText("\uFEFF" + (SETUP + BODY).replace("\n", "\r\n \r\n")).getEvents())
        .isEqualTo(readText(SETUP + BODY).getEvents());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type":"post","t":1,"device":"b","channel":"x","size":1}     | no running process
          {"type":"post","t":1,"device":"a","channel":"y","size":1}     | does not follow
          {"type":"post","t":1,"device":"a","channel":"x","size":65537} | size must be from 0 to 65536
          {"type":"post","t":1,"device":"a","channel":"x","size":1.5}   | size must be a 32-bit integer
          {"type":"put","t":1,"device":"a","channel":"x","size":1}      | must be followed by a post
          {"type":"put","t":1,"device":"a","channel":"x","size":-1}     | size must be from 0 to 268435456
          {"type":"open","t":1,"device":"a","attachment":0}             | one of the 0 earlier puts
          {"type":"pause","t":1,"device":"c"}                           | unknown device "c"
          {"type":"pause","t":601,"device":"a"}                         | t must ascend
          {"type":"pause","device":"a"}                                 | missing field t
          {"type":"resume","t":1,"device":"a"}                          | is not paused
          {"type":"online","t":1,"device":"a"}                          | already online
          {"type":"online","t":1,"device":"b","disk":"snapshot"}        | has no snapshot
          {"type":"offline","t":1,"device":"a","mode":"crash"}          | mode must be one of
          {"type":"link","t":1,"device":"a","up_mbit_s":0}              | up_mbit_s must be positive
          {"type":"partition","t":1,"groups":[["a"],["a"]]}             | twice
          {"type":"follow","t":1,"device":"a","channel":"x\\u001B"}      | channel must not contain a control character
          {"type":"reboot","t":1}                                       | unexpected record type
          {"type":"heal","t":}                                          | invalid JSON
          [1]                                                           | expected a JSON object
          {"type":"history","channel":"x","from_s":-2,"to_s":-1,"size":1,"counts":{"b":1}} | synced_until_s before to_s
          """)
  void namesTheLineAndTheCause(String line, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(SETUP + "\r\n" + line))
        .withMessageContainingAll("line 5", cause);
  }

  @Test
  void namesThePathOfADirectory() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadReader.readWorkload(directory))
        .withMessageStartingWith(directory + " is a directory");
  }

  @Test
  void refusesEmptyDeeplyNestedAndTruncatedFiles() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(""))
        .withMessageContaining("no workload record");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText("[".repeat(100_000)))
        .withMessageContaining("nesting depth");
    Path file = directory.resolve("truncated.gz");
    WorkloadWriter.writeWorkload(readText(SETUP + BODY), file);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 200));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkloadReader.readWorkload(file))
        .withMessageContaining("damaged gzip data");
  }

  @Test
  void readsAndWritesTheOptionalNetworkFields() throws IOException {
    Workload workload =
        readText(
            """
 {"type":"workload","version":1,"name":"n","seed":1,"duration_s":60,"payload":"text"}
 {"type":"device","id":"a","class":"phone","nat":"symmetric","channels":["x","y"],"online":true,"synced_until_s":0,"site":"s","queue_ms":0,"nat_mapping_limit":128}
 {"type":"device","id":"b","class":"phone","nat":"cone","channels":["x"],"online":true,"synced_until_s":0,"site":"s","udp_blocked":true}
 {"type":"offline","t":1,"device":"a","mode":"suspend"}
 {"type":"online","t":2,"device":"a","priority_channel":"y"}
 {"type":"link","t":3,"device":"a","queue_ms":2000}
 {"type":"partition","t":4,"groups":[["a"],["b"]],"partial":true}
 """);
    assertThat(workload.getDevices().get(1).natType()).isEqualTo(NatType.SYMMETRIC);
    assertThat(workload.getDevices().get(1).network()).isEqualTo(new LocalNetwork(128, true, "s"));
    assertThat(workload.computeStates(1))
        .map(state -> state.link().queueMillis())
        .containsExactly(0.0, 2000.0);
    assertThat(workload.getEvents())
        .contains(
            new Event.Online(2_000_000, 0, Event.Disk.INTACT, false, 1),
            new Event.Partition(4_000_000, List.of(List.of(0), List.of(1)), true));

    WorkloadWriter.writeWorkload(workload, directory.resolve("copy"));
    Workload copy = WorkloadReader.readWorkload(directory.resolve("copy"));
    assertThat(copy.getPayloadKind()).isEqualTo(PayloadKind.TEXT);
    assertThat(copy.getDevices()).isEqualTo(workload.getDevices());
    assertThat(copy.getEvents()).isEqualTo(workload.getEvents());
  }
}
