# On-demand peers keep a phone from its pages

- **Found by:** A tester, a model, with `clients/on_demand_peers_block_pages`.
- **How it showed:** Beside four laptops, the same 18 to 34 of 200 on-demand phones never got a page.
- **Cause:** Links to non-holders filled the channel's degree. A reader's further offers had a low priority, which full holders refused, so they went to other non-holders.
- **Fix:** [Links to holders are counted separately](../../decisions/non-holder-links.md). A reader without one offers with a high priority, and the holder evicts another non-holder.
- **Cost:** A handshake before the page of a reader that has lost its slot.
- **Test:** `NonHolderCrowdTest#onDemandPhonesGetCompletePages`. Without the fix, 72 of 108 readers got no complete page; beside paused phones 2 of 8, and beside `max_bytes` phones 5 of 8.
