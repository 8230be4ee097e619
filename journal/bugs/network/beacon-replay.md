# Replayed beacons kept two dead directories elected

Found by a model that read the code. In a test of 200 members, a faulty one replayed both roots' beacons and dropped all searches, and new crews did not meet.

**Cause.** A token proves that the root was alive once. Only members that had seen the root expire knew better, and they forgot it at a restart and told nobody.

**Fix.** A member stores the last beacon of each expired directory root. It answers a beacon that is over ten counters earlier, or of an earlier certificate, with
that one. The receiver verifies and spreads it like any other, so the replay no longer advances the counter and the root expires again. The format is unchanged.

**Cost.** One write of up to 4 KB when a directory's root expires.

**Limit.** One correct member must have seen the root expire, and still have it among its eight latest. If the whole fleet stops together with both roots, nobody has.
Closing that needs a signed answer to a fresh challenge, which is not built. A timestamp in the certificate would depend on clocks, which may be wrong.

**Tests.** `BeaconReplayTest`, with all members restarted, and with most of them lacking the stored beacons. The limit, in which all lack them, is an expected failure there.
