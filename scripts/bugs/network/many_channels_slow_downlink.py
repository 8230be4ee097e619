#!/usr/bin/env python3
"""A phone follows 512 idle channels on a link of 250 kbit/s in both directions, and neither fetches 5 small messages nor saves a post.

Kind: hang
Trigger: plain use
Promise: B15, A14, M13
Got: 70 s after joining, the phone has 0 of 5 saved messages of 100 bytes, and its post is not saved although every peer has it (2 runs).
    Both take 27 s with a downlink of 1 Mbit/s, 43 s with 300 channels, and 1 s with 10 (--control).
Cause: From the code, without a capture: BeaconFilter shortens heartbeats only if the sender may have a slow uplink. Each healthy laptop
    still sends the phone every beacon, by calculation 70 kbit/s for each link, and 4 links fill the downlink.
Fix: Also filter the beacons for a peer that is a phone or reports congestion, and bound those that it needs.
"""

import sys

import many_channels_slow_uplink as scenario
from netlab import run_case

if __name__ == "__main__":
    scenario.DOWNLINK = scenario.UPLINK
    sys.exit(run_case(scenario.run_many_channels_slow_uplink))
