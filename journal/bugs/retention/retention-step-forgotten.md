# Restarted neighbors forgot a step of their clocks

Found by a tester, a model: `scripts/bugs/retention/retention_step_forgotten.py`.

A time server moved three running members 400 days ahead, and they restarted. A holder that was stopped meanwhile then deleted minute-old posts.

**Cause.** `HoldingClock` kept only the last step, and only in memory. A restart or a 10 s suspension erased the evidence that the downtime was a step.

**Fix.** `ClockSteps` stores the steps, and drops one only once four later ones are at least as large. `ClockFrame` carries them all, and the
requester compares each neighbor's four largest since it last ran. Comparing all was rejected: many suspensions would match by chance.

**Cost.** Up to 64 steps in a clock's answer. A chance match discards one downtime, which only postpones deletion. A step that no running
neighbor observes stays undetectable.

**Test.** `PruningScheduleTest.countsNoSharedStepAfterRestartsOrSuspensionsOfItsWitnesses`.
