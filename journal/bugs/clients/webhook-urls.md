# `notify` refused a host with an underscore, ignored credentials, and was silent without access

- **Found by** models: the host by `clients/webhook_host_with_underscore`, the other two by reading.
- **Cause.** `URI.getHost` is null for such a name. `HttpURLConnection` drops `USER:PASSWORD@`. A private channel's stream is empty on a device that cannot read it.
- **Fix.** `Webhook` checks the host of the `URL`, and sends Basic authentication. The command prints what `doctor` would say of the access, and `--once` exits with 1.
- **Test.** `NotifyIT.acceptsAHostNameWithAnUnderscore`, `sendsTheCredentialsOfTheUrl` and `failsInAPrivateChannelThatTheDeviceCannotRead`.
