# A retained branch arrives only as backfill (open)

- **Found by:** A tester (a model), with `superseded_branch_follows_successor`.
- **Cause:** The offer of `FloorServer.offerSupersededHeads` is not awaited before the floor is taken. Before that offer existed, the follower never got those messages.
- **Fix:** None has been tried. Each docstring suggests one.
