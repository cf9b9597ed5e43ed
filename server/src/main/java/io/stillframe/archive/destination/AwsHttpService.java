package io.stillframe.archive.destination;

import io.stillframe.net.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.http.SdkHttpService;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Makes HTTP clients that use the proxies and the certificate authorities that are set for AWS tools. It is public
 * because the SDK loads it by name, for the clients that it makes by itself to assume a role.
 */
public final class AwsHttpService implements SdkHttpService {
    static void install() {
        System.setProperty(SdkSystemSetting.SYNC_HTTP_SERVICE_IMPL.property(), AwsHttpService.class.getName());
    }

    static Apache5HttpClient.Builder builder(AwsSettings settings) {
        Apache5HttpClient.Builder http = Apache5HttpClient.builder();
        Proxies proxies = new Proxies(settings);
        if (proxies.areSet()) {
            http.httpRoutePlanner(proxies)
                    .credentialsProvider(proxies.passwords())
                    .proxyConfiguration(ProxyConfiguration.builder()
                            .useEnvironmentVariableValues(false)
                            .useSystemPropertyValues(false)
                            .build());
        }
        settings.authorityFile()
                .map(AwsHttpService::trusting)
                .ifPresent(trust -> http.tlsTrustManagersProvider(() -> trust));
        return http;
    }

    @Override
    public Apache5HttpClient.Builder createHttpClientBuilder() {
        return builder(AwsSettings.ofProcess(null));
    }

    /** In place of the usual authorities, as in the AWS command line. */
    private static TrustManager[] trusting(String file) {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            Path path = Path.of(file.replaceFirst("^~(?=/)", System.getProperty("user.home")));
            for (X509Certificate authority : Pem.certificates(path)) {
                authorities.setCertificateEntry("authority-" + authorities.size(), authority);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            return trust.getTrustManagers();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new SetupException(
                    "cannot read certificates from " + file + ", which AWS_CA_BUNDLE or the profile's ca_bundle names: "
                            + e,
                    e);
        }
    }
}
