# Behind channel holds other author

- **Found by** a tester, a model: `scripts/bugs/order/behind_channel_holds_other_author.py`. A channel that was `behind`
  on one author held every other author's first message above a floor, without end.
- **Cause, fix and cost.** As in [journal/bugs/retention/since-hidden-dependency.md](since-hidden-dependency.md). A marked header needs no complete channel.
- **Test.** `FloorOrderTest#deliversMessageAboveFloorWhileAnotherChannelIsIncomplete`.
