# Four exemptions of the record's checker, read against the promises

`scripts/bugs/record/check_record.py` accepts more than its first version in four places. A model that wrote none of them compared each with
the promises. One was wider than they allow, and is now narrower.

| Exemption | Promise | Verdict |
| --- | --- | --- |
| A null `messageCount` | 2: a holder whose disk cannot be read is out of reach | The first version had no null, and failed on one with a type error. A null is a violation together with `caughtUp`, or without a recent disk fault. **Too wide:** a full disk also excused it, but promise 1 has a holder serve its log without free space. A full disk now excuses it only while that disk has shown no message of the channel, since it can prevent the creation of a log. |
| `exclusion_ended_during_read` | 3: the device stream does not wait for history that is not owed | Justified. The node orders a message before the client stamps it. The exemption needs an exclusion within the same request, and at most 0.5 s before the stamp. |
| `pruned_predecessor` | 2 and 3: what retention has ended is not owed | Justified. The first version excused an expired predecessor only until the reader had a message of its feed. The later one excuses the same messages when a post of another channel reveals them afterwards: those that were posted before the feed's first delivered message was stored. A gap inside a feed still needs a `pruned` notice. |
| `corrupt_message` | 3: both branches of a restored author are kept | Justified. A retry can be answered with a second id, and a delivery may have any id that the author returned for that post. Payload, channel and author are still compared, and two posts with one id are a violation. |
