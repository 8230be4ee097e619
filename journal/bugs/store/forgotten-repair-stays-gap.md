# A forgotten message stayed a gap of the device stream after its repair

- **Found by** the tester of fixes, a model: `operator/forgotten_repair_stays_gap`.
- **Cause.** The merge records a gap for good, whereas the channel's stream decides at each read.
- **Fix.** A reader that reaches a recorded gap whose message is readable again causes a rebuild of the order.
- **Rejected.** Delivering the message at the gap's position: that position was chosen without the message's dependencies.
- **Cost.** Cursors of the device stream can then get `offset_mismatch`, and their readers start again. One that is past the gap learns of
  the message only that way, so not until some reader reaches the gap.
- **Test.** `ForgottenDamageTest.deviceStreamDeliversForgottenMessageAfterItsRepair`.
