# Recovered history follows a successor that is pruned or unfollowed

- **Symptom.** After a period was extended, the device stream delivered returning history after its successor in another channel
  (random histories 88400530 and 88500372; F and G of the [closing runs](../../measurements/closing-runs.md)).
- **Cause.** `OvertakenMessages` searched the followed logs for the author's last delivered message. Retention or an unfollow removed that evidence.
- **Rule.** When the order takes a message whose dependency a lookup has skipped as below a floor, it first writes that sequence number to
  `device-stream/overtaken`. A recovered message up to it is backfill. A message above a floor whose header lacks the frontier records its timestamp instead.
- **Compatibility.** Records, checkpoint and cursors are unchanged. An order without a valid file, such as an earlier release's, rebuilds it once from each feed's last record.
- **Tests.** `BackfillStreamTest`: four cases were seen to fail (pruned successor with and without a checkpoint, unfollowed successor, header without a frontier).
  Four more guard the rebuild and against needless skips, and passed before too. Both seeds are now in `RandomHistoryTest`.

## Options (reasoned, not built)

| Option | Why not |
| --- | --- |
| Search unfollowed logs too | It does not cover a pruned successor. |
| Keep the bounds in the checkpoint | After a kill, retention can remove the successor before the replay reads it. |
| Record every skipped dependency | An active author in a paused or unfollowed channel would cost a synced file for each post. |
| Ask for the floors when the record is appended | History that arrives between the merge and the append can close the floor. |
| Skip after any message of the author in another channel, by the records alone | It skips history that is in order, as when two channels recover together. |

## Costs and limits

- One synced file replacement for each new order, and for each step that raises a bound. One map lookup for each delivered dependency. Not timed.
- The file has up to about 35 bytes for each affected feed, and shrinks only when the order is rebuilt.
- A crash between the file and the records can mark history as backfill that the repeated merge puts in order. Readers get `PRUNED` for it.
- The rebuild of the file cannot see a successor that is already pruned or unreadable.
- The first version did not count a dependency that was passed because its channel was paused or unfollowed, which the search of the logs had. A reader got `PRUNED`, and
  then that history after its successor (`#skipsHistoryAfterSuccessorThatWasDeliveredBeforeTheFollow`, seen to fail). Each process now searches each feed's last record once,
  at a channel's first recovered message; that reads the whole order. If that successor is pruned too, the history has channel order only, as any that the app had excluded.
- A message that passes no floor writes nothing (`#keepsOvertakenFileForMessagesThatPassNoFloor`).
- As before, the sequence number of a dependency on a draft is only a lower bound, so recovered messages above it are not marked.

## Random histories

With the former classes, 88500372 fails with `device_order`, and 88400530 already passes by its timing. Both pass with the fix, as do 100 seeds from 89200000
and 80 with power losses from 2000089200000. A first run of 160 seeds from 89200000 reached its 230 s timeout without output.
