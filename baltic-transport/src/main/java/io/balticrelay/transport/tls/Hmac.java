package io.balticrelay.transport.tls;

import java.security.InvalidKeyException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.OpenSSLMac;

/**
 * Conscrypt's HMAC-SHA-256 under one key. {@link Mac#getInstance} would load the platform's
 * providers and policy files before the first packet of a process.
 */
final class Hmac extends Mac {
  private static final String ALGORITHM = "HmacSHA256";

  Hmac(byte[] key) {
    super(new OpenSSLMac.HmacSHA256(), TlsSecurity.PROVIDER, ALGORITHM);
    try {
      init(new SecretKeySpec(key, ALGORITHM));
    } catch (InvalidKeyException e) {
      throw new IllegalArgumentException("HMAC refuses a key of " + key.length + " bytes", e);
    }
  }
}
