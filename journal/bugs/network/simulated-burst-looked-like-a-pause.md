# The simulator took a burst of frames for a pause

Found by a model, when other random draws made `StarvedProcessTest.simultaneousRestartKeepsThePromises` fail on seed 2.

**How it showed.** One phone counted a resumption, after 6.4 s without a read of `ProcessClock`.

**Cause.** One packet closed a gap and released over 40 frames. `CpuBudget` charged their 0.49 s of CPU time in one virtual instant, and then froze the process for 6.4 s.
A real process reads the clock for each frame (`FailureDetector.recordFrame`), which would be every 0.27 s here. The fault was in the simulator.

**Fix.** For a frame that a throttled process handles, the simulator reads the protocol's clock at the time when the earlier work is paid.
The costs, the throttling and the test are unchanged. A single charge or a pause of 5 s is still a resumption.

**Test.** That test.
