package io.tidemark.server.front.port;

import com.google.common.base.Ascii;
import io.tidemark.server.identity.Trust;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The JDK's check of a client's certificate, whose refusal names the certificate and its fault. */
final class ClientTrust implements X509TrustManager {
  private static final int MOST_NAME_CHARS = 160;

  static final class Refusal extends CertificateException {
    private static final long serialVersionUID = 1;

    private Refusal(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private final List<X509Certificate> authorities;
  private final X509TrustManager standard;

  ClientTrust(List<X509Certificate> authorities) {
    this.authorities = authorities;
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority " + store.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      standard = (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("every JDK can trust a list of certificates", e);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    try {
      standard.checkClientTrusted(chain, type);
    } catch (CertificateException e) {
      X509Certificate shown = chain[0];
      throw new Refusal(
          "the certificate %s, serial %.40s, %s"
              .formatted(
                  Ascii.truncate(shown.getSubjectX500Principal().getName(), MOST_NAME_CHARS, "..."),
                  shown.getSerialNumber().toString(16),
                  Trust.faultOf(shown, authorities, "this cluster's authority")
                      .orElseGet(() -> "is refused: " + e.getMessage())),
          e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("the client port dials no server");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return standard.getAcceptedIssuers();
  }
}
