# The limit on recruiting delayed saving by minutes

A tester, a model, found it, with `scripts/bugs/storage/recruit_limiter_delays_channels.py`. Nine of twelve
channels were unsaved after 120 s, with three idle laptops online.

**Cause.** In a channel that once had five laptops, each request took one of two tokens a minute, even if it succeeded.

**Fix and cost.** A refusal, which is now answered, refunds its token, and so does an acceptance that fills a shortage. A device
that has lacked carriers for 15 s therefore recruits up to three replicas in each such channel. Making each first request free, as
first designed, lets a device that hears no answer ask every neighbor, which
`ReplicaTest.recruitsFewReplicasWhenNoAcknowledgementGetsThrough` forbids.

**Test.** `RecruitingTest.savesInManyChannelsThatHaveLostTheirLaptops`.
