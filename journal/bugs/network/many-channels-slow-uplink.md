# Beacons of 512 channels filled an uplink of 250 kbit/s

Found by a tester, a model: `network/many_channels_slow_uplink`. After 70 s the phone had fetched nothing, and its post was not saved.

**Cause.** Each heartbeat had a beacon for each shared channel, with a certificate until the peer showed the same root. Each start and end of
the resulting congestion also changed the member's distance and route in every channel, which filled the uplink again.

**Fix.** Above 32 shared scopes, a phone or a lately overloaded laptop omits the unchanged beacons that its peer does not depend on (`BeaconFilter`):
a peer that is no farther from the root gets the counters from another neighbor. The directories' beacons are always sent. A member with that many
scopes stays the last resort for routes for the ten minutes in which an overload already keeps it from being a root. The format is unchanged.

A tester, a model, then showed the same with a slow downlink (`network/many_channels_slow_downlink`). Members therefore also filter towards a phone,
and towards a peer that has reported congestion on that link.

**Cost.** Such a member forwards less for ten minutes after an overload. A peer that loses its next hop gets counters only after it has reported a longer distance.

**Limit.** A slow member that is a peer's only route to the roots still sends it every beacon, and a slow member gets them all from each neighbor that is nearer to the root.

**Test.** `ManyChannelsTest`. On real processes the script's exchange takes 23 s (one run). With a slow downlink too, the simulated
case passes, but the script takes 66 s against its deadline of 60 s (one run), and so stays open.

**A failed attempt at the slow downlink.** Two later runs took 61 s and 54 s. In the second, with a build that logged frames, heartbeats were 58% of
the phone's bytes in each direction. By reading, the phone becomes the root of every channel before a certificate arrives, so both ends send
certificates. Withholding the phone's until it knew the laptop's root made it worse: no exchange within 70 s (one run). The phone still received
five heartbeats of 109 kB, and heartbeats without certificates have 17 kB. A fix probably has to pace the beacons across heartbeats, and extend the
roots' timeouts to match.

Fixed by [covered channels](../../decisions/covered-channels.md).
