package io.balticrelay.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.testbed.fleet.child.AddressSet;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.GeneratorOptions;
import io.balticrelay.testbed.workload.generator.WorkloadGenerator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetLayoutTest {
  private static final int DEVICE_COUNT = 90;
  private static final List<Integer> ALL_DEVICES =
      IntStream.range(0, DEVICE_COUNT).boxed().toList();

  private final Workload workload =
      WorkloadGenerator.generateWorkload("steady", GeneratorOptions.of(DEVICE_COUNT, 1));

  private FleetLayout createLayout(int firstPort) throws IOException {
    List<InetAddress> hosts = new ArrayList<>();
    for (String address : List.of("127.0.0.1", "127.0.0.2", "127.0.0.1")) {
      hosts.add(InetAddress.getByName(address));
    }
    return new FleetLayout(workload, hosts, firstPort);
  }

  @Test
  void givesEachDeviceToOneShardAndEachShardAContact() throws IOException {
    FleetLayout layout = createLayout(10_000);
    List<Integer> assigned = new ArrayList<>();
    for (int shard = 0; shard < layout.getShardCount(); shard++) {
      assigned.addAll(layout.getDevices(shard));
      assertThat(layout.getDevices(shard))
          .hasSize(DEVICE_COUNT / 3)
          .anyMatch(device -> workload.getDevices().get(device).isPublic());
    }
    assertThat(assigned).containsExactlyInAnyOrderElementsOf(ALL_DEVICES);
  }

  @Test
  void givesShardsOfOneHostDisjointPorts() throws IOException {
    assertThat(createLayout(10_000).getAddresses(ALL_DEVICES)).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void partitionGroupHoldsExactlyThePortsOfItsDevices() throws IOException {
    FleetLayout layout = createLayout(10_000);
    int[] groupByDevice = ALL_DEVICES.stream().mapToInt(device -> device % 2).toArray();
    AddressSet group = layout.computeBlockedAddresses(groupByDevice, 0, false);
    for (int device : ALL_DEVICES) {
      for (InetSocketAddress address : layout.getAddresses(List.of(device))) {
        assertThat(group.contains(address)).isEqualTo(device % 2 == 1);
      }
    }
  }

  @Test
  void refusesAPortRangeThatIsTooSmall() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createLayout(65_530))
        .withMessageContaining("65530");
  }
}
