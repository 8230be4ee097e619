package io.balticrelay.transport.tls;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import java.net.Socket;
import java.security.Provider;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Accepts a TLS peer whose certificate is a trusted credential. */
final class CredentialTrustManager extends X509ExtendedTrustManager {
  private final Predicate<Credential> isTrusted;
  private final Provider provider;

  CredentialTrustManager(Predicate<Credential> isTrusted, Provider provider) {
    this.provider = provider;
    this.isTrusted = isTrusted;
  }

  MemberId verifyChain(Certificate[] chain) throws CertificateException {
    Credential credential =
        chain.length == 1
            ? CredentialCertificate.verifyCertificate(chain[0].getEncoded(), provider)
            : null;
    if (credential == null || !isTrusted.test(credential)) {
      throw new CertificateException("the peer has no valid credential of this deployment");
    }
    return credential.getMemberId();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    verifyChain(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
