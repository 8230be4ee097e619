package io.balticrelay.node.identity;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.conscrypt.OpenSSLAeadCipherAES;

/**
 * One operation of Conscrypt's AES-GCM, without {@link Cipher}, which on some JDKs refuses a
 * provider whose jar is unsigned. The platform's cipher is slower on a JVM, and may be refused on
 * Android.
 */
public final class AesGcmCipher {
  private final Engine engine = new Engine();

  /** Takes {@link Cipher#ENCRYPT_MODE} or {@link Cipher#DECRYPT_MODE} as {@code mode}. */
  public AesGcmCipher(int mode, byte[] key, GCMParameterSpec parameters, byte[] associatedData)
      throws GeneralSecurityException {
    engine.startOperation(mode, key, parameters, associatedData);
  }

  /** Returns the ciphertext with its tag, or the verified plaintext. */
  public byte[] transformBytes(byte[] source, int sourceIndex, int length)
      throws GeneralSecurityException {
    return engine.finishOperation(source, sourceIndex, length);
  }

  private static final class Engine extends OpenSSLAeadCipherAES.GCM {
    void startOperation(int mode, byte[] key, GCMParameterSpec parameters, byte[] associatedData)
        throws GeneralSecurityException {
      engineInit(mode, new SecretKeySpec(key, "AES"), parameters, null);
      if (associatedData.length > 0) {
        engineUpdateAAD(associatedData, 0, associatedData.length);
      }
    }

    byte[] finishOperation(byte[] source, int sourceIndex, int length)
        throws GeneralSecurityException {
      return engineDoFinal(source, sourceIndex, length);
    }
  }
}
