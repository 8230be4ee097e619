# A weak downlink fetched previews twice

`DownlinkUseTest.spendsLittleOfWeakDownlinkOnLinksAndPreviews` failed for seed 1 once every missing feed's head was fetched as evidence: 10,190 messages against a limit of 10,100.
A model traced it. All figures are simulated.

**Cause.** The evidence took 46 messages, and two repeated previews 144. One peer had been asked for three channels' previews, and sent them in turn; the timer of
the later ones expired meanwhile. c5910364 exceeds the limit too, in one of seeds 1 to 12.

**Fix.** Each preview that a peer delivers restarts the timers of the others that it owes.
**Cost.** A peer that answers only some channels delays the others' previews by up to 2 s for each. **Test.** That one, unchanged.
