package io.balticrelay.testbed.histories;

import java.security.SecureRandom;
import java.util.Random;
import org.bouncycastle.crypto.CryptoServicesRegistrar;

/**
 * Makes the ephemeral keys of a history's grants depend on its seed. Other threads are not
 * affected.
 */
final class SeededEntropy extends SecureRandom {
  private static final long serialVersionUID = 1;
  private static final ThreadLocal<Random> SOURCE = ThreadLocal.withInitial(SecureRandom::new);

  static {
    CryptoServicesRegistrar.setSecureRandom(new SeededEntropy());
  }

  private SeededEntropy() {}

  static void seedThread(long seed) {
    SOURCE.set(new Random(seed));
  }

  static void releaseThread() {
    SOURCE.remove();
  }

  @Override
  public void nextBytes(byte[] bytes) {
    SOURCE.get().nextBytes(bytes);
  }
}
