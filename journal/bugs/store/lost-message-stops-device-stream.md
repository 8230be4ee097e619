# Lost message stops device stream

- **Found by** the operator tester, a model: `scripts/bugs/operator/lost_message_stops_device_stream.py`. With every copy of a message gone,
  the device stream answered `damaged` for good, also after `forget-backlog` and `release`.
- **Cause.** A damaged message became a gap only below a floor.
- **Fix.** `forget-backlog` stores the sequence numbers that are damaged at that time (`ForgottenDamage`). While they stay damaged, they are
  gaps for readers and no evidence after a restart. Later damage still waits for its repair. The merger also stopped at a held message
  that had become a gap, and now reports it.
- **Cost.** One state value. The gap has the code `pruned`. A message that is repaired after all keeps its offset, so a reader that has
  passed the gap does not get it. The lost message's dependencies are lost with it, and no longer order its successors.
- **Test.** `ForgottenDamageTest`.
