# The address file was a condition for starting

Found by a tester, a model: `scripts/bugs/storage/full_disk_address_file_stops_node.py`.

On a full copy-on-write file system, `node run` exited when it overwrote `identity/api-address`.

**Fix.** An unchanged address is not written. Another failure is a warning, and is retried every 2 s. The stale file stays unlocked, so no client
sends the token to the old port.

**Cost.** Until then, commands report that no node is running.

**Tests.** `ApiAddressFileTest`.
