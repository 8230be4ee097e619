# Four kinds of site still confirm a phone that can reach the fleet (open)

- **Found by:** A tester (a model), with `earlier_release_unmarks_island`, `lan_contact_unmarks_island`, `routed_subnet_unmarks_island` and `slow_cellular_loses_to_island`.
- **Cause:** `LanEntry` takes a heartbeat of 0.2.0, a device with only LAN contacts, and a link between two subnets for exits, and waits only 6 s for a dial. Release 0.2.0 makes the same claims.
- **Fix:** None has been tried. Each docstring suggests one.
