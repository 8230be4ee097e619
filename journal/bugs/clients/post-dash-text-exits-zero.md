# A text that begins with -h is not posted

- **Found by:** A tester, a model.
- **How it showed:** `baltic post crew "-heavy rain"` printed the help and exited with 0.
- **Cause:** picocli read the text as clustered short options, the first of which asks for help.
- **Fix:** Short options are not clustered, so the text is an unknown option, with exit code 2. After `--` it is posted.
- **Cost:** `-oFILE` needs a space. The exact arguments `-h` and `-V` remain options.
- **Test:** `CommandOutcomeIT#aTextThatBeginsLikeAnOptionIsRefusedOrPosted`.
