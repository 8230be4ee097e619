package io.balticrelay.testbed.report;

import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.check.RunResult.CatchUp;
import io.balticrelay.testbed.workload.Micros;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Every return of a run as CSV. Devices are workload indexes, and a missing time is empty. */
final class ReturnTable {
  private static final String HEADER =
      "device,nat,missing_bytes,t_s,online_s,transfer_bound_s,floor_s,"
          + "process_start_s,first_link_s,first_message_s,catch_up_s\n";

  private ReturnTable() {}

  static String formatCsv(RunResult result) {
    return result.catchUps().stream()
        .map(catchUp -> formatRow(result, catchUp))
        .collect(Collectors.joining("", HEADER, ""));
  }

  private static String formatRow(RunResult result, CatchUp catchUp) {
    String nat =
        ReportJson.formatEnum(result.workload().getDevices().get(catchUp.device()).natType());
    String prefix = catchUp.device() + "," + nat + "," + catchUp.missingBytes() + ",";
    return LongStream.of(
            catchUp.startMicros(),
            catchUp.onlineMicros(),
            catchUp.transferBoundMicros(),
            catchUp.floorMicros(),
            catchUp.processStartMicros(),
            catchUp.firstLinkMicros(),
            catchUp.firstMessageMicros(),
            catchUp.durationMicros())
        .mapToObj(micros -> micros == Micros.NEVER ? "" : Double.toString(Micros.toSeconds(micros)))
        .collect(Collectors.joining(",", prefix, "\n"));
  }
}
