# Short connections never send a private post

- **Found by** a tester, a model (`access/short_connections_never_send_private_post`). The post was `stored` after twelve connections of 6 s.
- **Cause:** `RosterCheck` requires 8 s of one connection.
- **Failed fix** (7eea7263, with a check for the random histories in 2e3c9dad): the time online since the draft added up, across restarts. The last connection had to last 2 s, and a carrier beyond the LAN had to answer.
- **Why it is undone:** another tester, a model, showed a leak (`access/earlier_connection_shortens_roster_check`). Time without any carrier counted, so the check ended on the removed member's own answer,
  while the handshake with the administrator was still running. The hang is the smaller harm: `syncChannels` waits for the post, and reports it as unsaved.
- **Untried:** end early only on the administrator's answer, which still leaks if that administrator has been replaced; or once a carrier reports 8 s online in a new status field, which a removed member can claim too.
- **Test:** `ReadablePostTest#shortConnectionsAddUpToARosterCheck` is an expected failure. CI runs the leak's script.
