# A link stayed open at one end while its control lane was stuck

Found by a model that examined seed 3006587 of the extended random faults (simulated), in which a link was half done for 36 s.

**Cause.** The transport closes a connection whose oldest packet has had no acknowledgement for 22 s. The acknowledgement of any later packet
restarted that timeout, even if each retransmission of a control frame was lost. No heartbeat is delivered behind that frame, so the peer's lease ended.

**Fix.** A chunk keeps the time of its first transmission, and the timeout also applies to the oldest unacknowledged control byte.

**Cost.** Eight bytes for each chunk in flight, and one pass over the outstanding packets in each sweep.

**Test.** `ConnectionTest.closesConnectionWhosePeerAcknowledgesOnlyPacketsWithoutTheControlFrame`. Its first version sent only pings, and passed without
the fix. The seed itself passes without the fix too, since other changes moved its timing, so it does not prove that this was its only cause.
