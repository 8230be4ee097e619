# A recovered contact was overloaded again by redials

Found by `ContactOutageTest.redialsDoNotKeepASlowContactOverloaded`, after a change of the overlay's repair had shifted its events: 30,287 bytes a second against a limit of 30,000.

**Cause.** 20 s after an overload, a contact went from one response in 4 s to 50 a second. The handshakes raised its inbound rate from 11 to 47 kB/s, and it lost links again.

**Fix.** The rate doubles every 2 s. The test's seed gives 22 kB/s, still with a peak of 39 kB/s, and seeds 2 and 3 give 13 kB/s.

**Cost.** After an overload, redials are answered at the full rate 16 s later than before. A device without links is not affected.
