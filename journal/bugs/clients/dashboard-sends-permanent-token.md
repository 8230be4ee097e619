# An open dashboard sent the API token to the port's next owner

- **Found by** a reviewer of the code, a model, which stopped the node and listened on its port: 12 of 12 requests had the token.
- **Cause:** the page polled with the permanent token. To a browser, the next program on the port is the same origin.
- **Fix:** each `ApiServer` draws a second token, which `baltic dashboard` fetches for its URL. The page refuses every other token, and deletes a stored one.
- **Rejected, by reasoning:** exchanging a pasted API token. The next program can answer 401, and the page would then ask the user for it.
- **Cost:** after each restart of the node, the page needs the new URL. It keeps its drafts and queued posts meanwhile.
- **Left by this fix:** [queued text](dashboard-sends-text-to-next-owner.md) still went to whatever listened on the port.
- **Test:** `DashboardTokenIT`, in Chromium.
