# Private posts and attachments needed a JDK that accepts unsigned providers

- **Found by** a model, in a code review, with a patched `ProviderVerifier`.
- **Cause:** `Crypto` passed Conscrypt to `Cipher.getInstance`, which on Oracle's JDK requires a signed jar.
- **Fix:** `AesGcmCipher` subclasses Conscrypt's cipher, as the transport does.
- **Cost:** one more copy of each private post's ciphertext.
- **Test:** `RestrictedCipherTest`, in which the limited policy makes `Cipher` refuse. Oracle's JDK was not run.
