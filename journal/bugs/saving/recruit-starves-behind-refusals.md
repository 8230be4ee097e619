# Full laptops kept idle phones from being recruited

A tester, a model, found it, with `scripts/bugs/storage/recruit_starves_behind_refusals.py`. The posts stayed
`stored`.

**Cause.** Each token went to the same first laptop.

**Fix and cost.** The neighbor that was asked least recently comes first, and refusals take no token. Each neighbor that refuses
is asked again every 15 s.

**Test.** `RecruitingTest.recruitsPhonesBehindLaptopsThatRefuse`.
