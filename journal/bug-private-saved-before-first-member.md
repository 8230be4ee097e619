# A post from before the first addition is lost with its author (open)

Found by the private channels' tester, a model (`access/private_saved_before_first_member`).

**Symptom.** The sole member of a channel saves a post, adds a member, and loses its device before that member has followed. The
member stays at `awaiting_key`.

**Cause.** A grant needs the recipient's public key, which exists only once it follows. When the post was saved, its author was the
only member, so [the wait for a recipient](bug-private-saved-without-grant.md) did not apply.

**Options, none of them built.**
- Never save a sole member's post. The post is lost with the device all the same, and a private channel of one would never get `saved`,
  although its author can read it again after the loss of `store/`.
- Give the holders the key under a secret from the channel's name. Anyone who has the name could then read without being a member.
- Grant at `add-member`, to a key in the new member's credential. The administrator has only the id, and may be offline, so this needs
  a new credential format and a way to fetch credentials. It would close the case for devices whose credential is in reach.

Until then, `baltic channel list` marks each member that has no key yet.
