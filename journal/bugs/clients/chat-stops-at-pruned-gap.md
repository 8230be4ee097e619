# The Chat example stops at a pruned gap

- **Found by:** The clients tester, a model.
- **How it showed:** It printed no later message, and kept running.
- **Cause:** Every failure ended its reading.
- **Fix:** It resumes at the resume cursor, and exits at any other failure.
- **Cost:** None.
- **Test:** Only `scripts/bugs/clients/chat_stops_at_pruned_gap.py`, which needs peers that prune under a running example.
