# A failed lookup was repeated only once a minute

Found by a tester, a model, on c5910364. Phones that had linked on a LAN reached their contact 51 s after the uplink and DNS returned.

**Cause.** `ContactResolver` waited 60 s after a failure while the node had any link.

**Fix.** It waits 5 s in every online state. The JVM's negative cache of 10 s fits into the 30 s, and stays. See also [the moved name](moved-contact-name.md).

**Cost.** A lookup every 10 to 15 s for a name that does not exist. **Test.** `ContactResolverTest.repeatsAFailedLookupWithin5Seconds`.
