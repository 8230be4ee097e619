# The authority's key is written outside its volume

- **Found by:** A tester, a model.
- **How it showed:** `deployment create` on a mount point, or on a link to one, left the key on the local disk.
- **Cause:** The files were staged in the target's parent, and the target was replaced. Nothing removed the staging directory
  after a failure.
- **Fix:** An existing empty directory is staged inside itself, and the key is moved last. A dangling link is refused. A failure
  deletes what was written. An empty path argument is refused too.
- **Cost:** After a kill during the call, an existing directory may need to be emptied by hand.
- **Test:** `AuthorityDirectoryTest`.
