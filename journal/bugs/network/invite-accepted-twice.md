# A second acceptance broke an invite

Found by a tester, a model, on c5910364. Completing with the first answer failed with a credential error.

**Cause.** Both answerers punch with the offer's nonce. The nearer one replied first, and one wrong REPLY failed the attempt on all its paths.

**Fix.** A wrong or invalid REPLY, or a refusal by another deployment, excludes only its address. The attempt fails once no candidate is left. A REPLY
consumes the key exchange, so the dialer starts another after 1 s, by when the replies to the first have arrived. An acceptor begins again on a different HELLO.
Deriving the connection id from the answer would have changed the invite's format, and fixed no dial of a contact.

**Cost.** 1 s for each wrong host. A contact of another deployment that has a second, silent address is given up at the dial's timeout.

**Tests.** `SecondAnswererTest`, and `DialInterferenceTest.dialSucceedsBesideANodeOfAnotherDeployment` and `dialSucceedsBesideAHostThatSendsAnInvalidReply`.
