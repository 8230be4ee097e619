# A short connection saves an open post without the private one before it

The bug is open. A tester, a model, found it with `access/short_connection_splits_posts`. Nothing is lost or reordered.

- **Cause:** a private draft is encrypted only after 8 s online. A later open post is saved at once, and the device streams of the private
  channel's members hold it until its author returns.
- **Options, by reading only:** a shorter wait reopens the leak of `private_lan_link_before_contact`. Ending it at a comparison with the
  administrator trusts a device that may have been replaced or revoked meanwhile. Delaying the open post means that a device with short
  connections saves nothing in any channel. Each is worse than the delay.
- **Another trigger, not traced:** in the real audit with `--features`, seed 301, a private draft waited 3 s after a carrier's death. Its author
  then stopped, and device streams held its later, saved open posts for 190 s.
