# The NAT check could fail by chance

**Finder.** A model, which repeated `scripts/check_nat.py`.

**Symptom.** One run needed 579.5 s of the 600 s in which a relayed link must become direct.

**Cause.** The check was wrong. The first link is punched at once only if it is urgent, which depends on the timing of the start: in 7 of 14 starts on a
loaded machine it was not. An idle link is punched after 301 s and again after about 603 s, and the kernel's random ports make 7% of correct punches miss.

**Fix.** The routers record the flows that reach them. Every pass needs a direct link. The 600 s restart, at most twice, and only if a complete punch (448 probed
ports and 384 mappings, all of the cone NAT's port) was recorded, and no probe of any punch had the port of a mapping. The workload is unchanged.
A first version passed after such a miss, which its second reader, a model, found weaker. Another approved this one.

**Rejected.** A longer timeout, or a NAT with fewer ports, would accept a worse punch.

**Test.** Two altered copies of the first version, one run each. With a NAT that maps only unprobed ports, the link stayed relayed and the check passed. With routers that drop
the direct packets, two ports matched and the check failed. The restarts ran only with mocks.
