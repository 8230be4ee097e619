# A quick test loop, and one contract for the three logs

## The loop

`mvn verify` took 12 min 19 s on 32 cores, and `-Dquick` skips only the formatter and the analysis. The goal was two minutes on four cores.

The classes' times are very uneven: in the protocol, 67 of 80 classes take under 5 s each, and 62 s together. So the profile `fast` leaves out
a list of slow classes, and a new class is in the loop until someone lists it. A tag on each class would do the same, but the list shows the
whole selection on one page.

| `mvn -Dquick -Pfast test`, four forks on four pinned cores, all modules recompiled; one run each | Time |
| --- | --- |
| Default JVM options | 159 s |
| `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` in the forks (chosen) | 88 s |

The two options were not measured apart. The loop runs about 1,700 of the 3,500 unit test cases.

## The contract

`ChannelLog` has three implementations: the store's, the simulator's and the protocol tests' fake. `ChannelLogContract` runs eleven tests on each.

Its first run found that the simulated log never pruned a message that was appended during a simulation, only preloaded history: nothing
incremented its count of synced appends. Earlier simulations with retention therefore kept more than a real device does. It is fixed.

The contract leaves out offsets, gaps, hidden history and damage, which the simulator does not model alike.
