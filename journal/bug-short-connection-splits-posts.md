# A short connection saves an open post without the private one before it

The bug is open. A tester, a model, found it with `access/short_connection_splits_posts`. Nothing is lost or reordered.

- **Cause:** a private draft is encrypted only after 8 s online. A later open post is saved at once, and the device streams of the private
  channel's members hold it until its author returns.
- **Attempt:** with a wait of 2 s the script passes, and a removed member reads the post in
  `PrivateKeyDurabilityTest#shortConnectionToAReplacedAdministratorDisclosesNoPost`. There the author has compared with the administrator and both
  contacts are in reach, so no shortcut on that evidence is safe either. The change was undone and the test kept.
- **Rejected, by reasoning:** delaying the open post, since a device with short connections would then save nothing in any channel.
  Delivering it first breaks the author's order.
- **Another trigger, not traced:** in the real audit with `--features`, seed 301, a private draft waited 3 s after a carrier's death. Its author
  then stopped, and device streams held its later, saved open posts for 190 s. One run on 6823b720 passed; the timing decides.
