package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.HistoryFloor;
import io.balticrelay.node.RetentionPolicies;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of two policies of which neither names the other, the longer applies. */
class PolicyOrderTest extends RetentionFixture {
  private static final String TEXT = "saved-post";

  private List<Device> holders;
  private Device operator;

  /** The holders get a policy of one day with a future version, which the operator misses. */
  @BeforeEach
  void applyFuturePolicy() throws IOException {
    startDevices(6);
    refuseRecruitments();
    holders = getDevices(0, 1, 2, 3, 4);
    operator = world.devices.get(5);
    followChannel(world.devices);
    savePost(TEXT);
    world.runFor(5_000);
    world.awaitResult(operator.getNode().disconnect());
    long version = world.getTimeMillis() + TimeUnit.HOURS.toMillis(1);
    applyPolicy(author, RetentionPolicies.signPolicy(world.authority, CHANNEL, 1, version));
  }

  private void applyPolicy(Device device, String policy) {
    world.awaitResult(device.getNode().applyRetention(CHANNEL, policy));
    world.runFor(PRUNING_MILLIS);
  }

  private HistoryFloor getFloor(Device device) {
    return world.awaitResult(device.getNode().getHistoryFloor(CHANNEL));
  }

  /** Signs as a copy of the authority does that knows only the policies of {@code device}. */
  private void applyRecordedPolicy(Device device, int dayCount) {
    HistoryFloor floor = getFloor(device);
    long version = Math.max(world.getTimeMillis(), floor.retentionVersion() + 1);
    Map<Long, Integer> known = floor.recordedPolicies();
    applyPolicy(
        device, RetentionPolicies.signPolicy(world.authority, CHANNEL, dayCount, version, known));
  }

  private void connectOperator() {
    world.awaitResult(operator.getNode().connect());
    world.runFor(PRUNING_MILLIS);
  }

  private void returnAfterThreeDays() {
    skipDays(3);
    world.devices.forEach(Device::bringOnline);
    world.runFor(3 * PRUNING_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void extensionAppliesDespiteItsLowerVersion(int dayCount) {
    applyRecordedPolicy(operator, dayCount);
    connectOperator();

    returnAfterThreeDays();

    assertThat(world.devices).allMatch(device -> hasText(device, TEXT));
    assertThat(world.devices).allMatch(device -> getFloor(device).retentionDays() == dayCount);
  }

  @Test
  void policyThatNamesTheExtensionReplacesIt() {
    applyRecordedPolicy(operator, 0);
    connectOperator();
    applyRecordedPolicy(author, 2);

    returnAfterThreeDays();

    assertThat(world.devices).noneMatch(device -> hasText(device, TEXT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivesLearnOfTheExtensionBeforeTheyDelete(boolean hasOperatorBothPolicies) {
    unfollowChannel(holders);
    applyRecordedPolicy(operator, 0);
    if (hasOperatorBothPolicies) {
      long version = world.getTimeMillis() + TimeUnit.HOURS.toMillis(2);
      applyPolicy(operator, RetentionPolicies.signPolicy(world.authority, CHANNEL, 1, version));
    }
    unfollowChannel(List.of(operator));

    returnAfterThreeDays();

    assertThat(world.devices).allMatch(device -> hasText(device, TEXT));
  }
}
