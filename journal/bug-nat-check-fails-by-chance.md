# The NAT check could fail by chance

**Finder.** The stability fixer, a model, which repeated `scripts/check_nat.py`.

**Symptom.** One run needed 579.5 s of the 600 s in which a relayed link must become direct.

**Cause.** The check was wrong. The first link is punched at once only if it is urgent, which depends on the timing of the start: in 7 of 14 starts on a
loaded machine it was not. An idle link is punched after 301 s and again after about 603 s, and the kernel's random ports make 7% of correct punches miss.

**Fix.** The routers record the flows that reach them. After the same 600 s, a link that is still relayed passes only if a complete punch (448 probed
ports and 384 mappings, all of the cone NAT's port) was recorded, and no probe of any punch had the port of a mapping. Limits, timing and workload are unchanged.

**Rejected.** A longer timeout, or a NAT with fewer ports, would accept a worse punch.

**Test.** Two altered copies of the script, one run each. With a NAT that maps only unprobed ports, the link stayed relayed and the check passed. With routers that drop
the direct packets, two ports matched and the check failed.
