package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.Credential;
import java.io.IOException;
import java.security.MessageDigest;

/** The process's cryptography provider, which is loaded at its first use. */
public final class Crypto {
  private Crypto() {}

  /**
   * Loads the provider and its classes, which takes about 150 ms. Call it on a background thread at
   * start-up, so that the first handshake does not wait for it.
   */
  public static void preloadProvider() {
    byte[] zeros = new byte[CryptoProvider.KEY_BYTES];
    CryptoProvider provider = getProvider();
    provider.verifySignature(
        zeros, provider.createSha256().digest(), new byte[Credential.SIGNATURE_BYTES]);
  }

  /** Throws if Conscrypt, without which a node has no TLS, cannot be loaded on this platform. */
  public static void requireNativeProvider() throws IOException {
    if (!ConscryptProvider.isAvailable()) {
      throw new IOException(
          "a node needs Conscrypt's native library, and none can be loaded on "
              + System.getProperty("os.name")
              + " for "
              + System.getProperty("os.arch"));
    }
  }

  public static MessageDigest createSha256() {
    return getProvider().createSha256();
  }

  static CryptoProvider getProvider() {
    return ProviderHolder.PROVIDER;
  }

  private static final class ProviderHolder {
    static final CryptoProvider PROVIDER =
        ConscryptProvider.isAvailable() ? new ConscryptProvider() : new PortableProvider();
  }
}
