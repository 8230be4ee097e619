# Credentials that strangers cannot read

mDNS gave a stranger the port, and the port gave it the credential: TLS 1.3 hides a server's certificate only from passive observers.
The fix could need no new enrollment, so the only secret at hand is the authority's public key. An Ed25519 signature does not reveal it.

| Option | Verdict |
| --- | --- |
| A token in the server name or ALPN | It cannot cover the key share, so a stranger could replay it with its own |
| A MAC before the ClientHello on TCP | The stream would no longer begin like TLS, which networks that allow only port 443 check |
| Anonymous TLS on TCP | Loses the limit for each member, and a process's certificate could still be tracked |
| A MAC of each handshake fragment, and on TCP a record after the ClientHello | Chosen. A replay draws a reply that only the first sender can decrypt. |

A wrong MAC gets a short refusal, so that `doctor` still tells another deployment from silence. The record looks like early data: a
captive portal sends its certificate before it stumbles over it, and so does release d823aec, which then selects no ALPN. That is how
`doctor` tells the two apart. Real processes named the mismatch with both releases over UDP, at both ends, and a new dialer named it
with d823aec over TCP. An old dialer without UDP is a stranger to a new contact, and learns no cause.

A revoked device keeps the secret. Changing it needs a statement that every member receives before it can connect, which is a new enrollment.
