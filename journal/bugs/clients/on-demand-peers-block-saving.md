# On-demand peers keep a post from being saved

- **Found by:** A tester, a model, with `clients/on_demand_peers_block_saving`.
- **How it showed:** Beside four laptops and 200 online on-demand phones, a further phone's post stayed `stored` through every sync, although all laptops had it.
  A test then showed the same beside paused and `max_bytes` phones.
- **Cause:** Links to non-holders filled the channel's degree, and full holders refused further ones. The one linked holder passed each REPLICATE to three random peers, mostly non-holders.
- **Fix:** [Links to holders are counted separately](../../decisions/non-holder-links.md), and a REPLICATE is not forwarded to a limited peer.
- **Cost:** See the decision.
- **Test:** `NonHolderCrowdTest#postsOfOnDemandPhonesAreSaved`. Without the fix, 6 of 8 posts stayed unsaved for each of the three kinds of crowd.
