# Claims that hold only on a LAN

## Problem

A site's devices confirm one another when they cannot reach the fleet, and must: a site without an uplink is `caughtUp` within 30 s. But such a claim looked like any other, so it confirmed a phone with a
cellular link, and it outlived the outage. `LanEntry` decided from its own links and from timers whether the site was cut off. Six scripts showed both errors, four false claims and two that never came.

## Design

- Heartbeats on a LAN carry the distance to a link beyond it, or else to a recent connection beyond it. The whole site therefore knows within a few round trips whether it is cut off.
- A status marks a claim that was made or held while it was. The mark is cleared only by a new comparison.
- A device that may reach the fleet ignores marked claims, and withdraws its own.

Both fields are absent from release 0.2.0, whose peers count as linked to the fleet, as before. Off a LAN both are 0, and no frame or round trip is added.

## Options that were rejected, without being built

| Option | Why not |
| --- | --- |
| Mark a claim if the device has no distant link of its own | Most laptops of an office have none. Every return there would wait for the 12 s. |
| Use the roots' silent contacts, or a contact's list of roots | Only the roots probe contacts, and a fleet can be connected while all its contacts are dead. |
| Only the distance, no mark | A phone that joins the site to the fleet would find the site's claims unmarked until they are withdrawn. |
| One range of distances | After the loss of the last distant link the distances count up. They must not pass through the values that withdraw claims. |
| Ignore prefixes altogether | A deployment on one flat network would wait 6 s at each return while its contact is off. |
| Bound the entry of a starved process at 30 s | Real starved sites needed 16 to 37 s for a distant link. A late claim is better than a false one, so that expected failure stays. |

## Costs

| Case | Before | Now |
| --- | --- | --- |
| A sync through a cellular link at a site without an uplink | 0.1 s, false | 1.2 to 3.4 s on a busy machine |
| A return at such a site, with a current peer | At once | 6 s |
| The uplink returns | Claims stay | They are withdrawn: until a current peer is compared, or 13 s in a channel without one |
| A sole follower whose holder's route is stale | 5 s, false | 5 to 21 s in eight syncs |

## Wrong guesses

- I first started the entry at the first link, not at the last tick without one. That is up to 1 s later, and `SiteReturnTest` noticed.
- A test of twelve laptops that start one after another passed on the old code too. The endless entry needs laptops that return to a full LAN; with those it fails on 0.2.0.

## The check

`network/topology_load.py --syncs` checks each sync's result against the posts that were saved before the call. Seeds 1 and 2 passed with 36 syncs. Release 0.2.0 also passed seed 1, so the check has not yet shown that it finds these bugs.

## What remains

- A site with no packet from outside for 12 s cannot be told from one without an uplink. Its claims are withdrawn when the first arrives.
- A contact inside a VPN's prefix counts as on the LAN.
- Two sites that are linked to each other, but not to the fleet, count as linked.
