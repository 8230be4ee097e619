# Stalls throttled the dials of silent contacts

Found by a tester, a model, with `network/stalls_throttle_contact_dials`. With 79 silent contacts, a phone that stalled for 1.2 s in every 4 s stayed isolated for over 60 s.

**Cause.** Since 5baa0771, a CPU-limited process started 4 dials in 3.75 s of running time, or 1 on a LAN, although silent contacts cost no handshake. Stalls also prolonged each dial, and open dials are limited.

**Fix.** The first timeout of an isolation lifts the limit for that group of contacts. That alone left 6 of 80 contacts without a dial for 28.7 s, so a silent dial that only stalls keep open no longer counts as open.

**Cost.** A CPU-limited process that is still isolated after a timeout may start as many handshakes as 0.2.0.

**Test.** `StalledEntryTest`.
