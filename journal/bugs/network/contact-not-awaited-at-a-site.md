# Phones at a site did not wait for a contact that seemed near, or had no address yet

- **Found by** a tester, a model: `network/shared_prefix_skips_lan_entry` and `network/unresolved_contact_skips_lan_entry`. Two phones were `caughtUp` with 0 of 20 messages after 3 to 4 s.
- **Cause.** The LAN entry needed a contact whose addresses were all distant. An office's private address is on-link at every site with its prefix, and an unresolved name was no contact.
- **Fix.** One distant address, or an unresolved name, suffices.
- **Cost.** In an office whose contact has a port forwarding, a sole follower now has the entry of 12 s too.
- **Tests.** `LanEntryTest`, `ContactResolverTest`.
