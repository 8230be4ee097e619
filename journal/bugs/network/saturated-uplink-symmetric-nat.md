# A phone behind a symmetric NAT misses 60 s under a saturated uplink (open)

- **Found by:** `SaturatedUplinkTest`, whose only seed began to fail after an unrelated change of the heartbeats.
- **Showed as:** 37,640 of 40,000 messages after 60 s, in the simulator.
- **Not a regression:** of seeds 2 to 45, 22 fail before that change, and 24 after it and the later ones. The worst have 33,280 and 27,008 messages. The seed had passed by chance.
- **Cause:** Not traced. It may be the limit of the reorder buffer, which the test's larger backlog shows.
- **Test:** The same seed and limit, as an expected failure.
