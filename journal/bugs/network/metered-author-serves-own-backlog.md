# A metered author served the backlog of its own feed

- **Found by** a model that read the change, with a test on fake links. It was not run on real processes.
- **How it showed.** The author sent 6.0 MB to an eager peer, although three unmetered members held them. Without [the answer on the live lane](own-gap-starves-behind-pushes.md) it sends 60 KB.
- **Cause.** A metered device refuses only bulk jobs, and that answer made the job a live one first.
- **Fix.** A metered author treats such a request as a backlog. Its only child can therefore starve behind its pushes again.
- **Test.** `MeteredAuthorTest`.
