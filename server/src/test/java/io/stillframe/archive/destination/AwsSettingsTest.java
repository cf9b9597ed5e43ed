package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.RestoreProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.http.HttpHost;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.profiles.ProfileFile;

/** Proxies, private authorities and profiles, set as for the AWS command line. */
class AwsSettingsTest {
    private static final String LOGIN = "Basic " + Base64.getEncoder().encodeToString("me:p@ss+".getBytes(UTF_8));

    private static MockS3 store;
    private static Path authority;

    @BeforeAll
    static void startStoreWithItsOwnAuthority(@TempDir Path folder) throws Exception {
        Path keys = folder.resolve("keys.p12");
        String options = "-genkeypair -alias store -keyalg EC -dname CN=store -ext SAN=IP:127.0.0.1 -storepass unused";
        ProcessBuilder keytool =
                new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool", "-keystore", keys.toString());
        keytool.command().addAll(List.of(options.split(" ", -1)));
        assertThat(keytool.start().waitFor()).isZero();
        KeyStore pair = KeyStore.getInstance(keys.toFile(), "unused".toCharArray());
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(pair, "unused".toCharArray());
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        store = MockS3.withTls(tls);
        String certificate = Base64.getMimeEncoder()
                .encodeToString(pair.getCertificate("store").getEncoded());
        authority = Files.writeString(
                folder.resolve("ca.pem"),
                "\ufeff# Ours\r\n-----BEGIN CERTIFICATE-----\r\n" + certificate
                        + "\r\n-----END CERTIFICATE-----\r\n\r\n");
        try (Archive archive = new Archive(open(Map.of("AWS_CA_BUNDLE", authority.toString())), null)) {
            History.backUpExactly(archive, History.full(1), List.of());
        }
    }

    @AfterAll
    static void stopStore() {
        store.close();
    }

    @Test
    void anUnknownAuthorityOrAnUnreadableBundleIsExplained() {
        for (Map<String, String> environment :
                List.of(Map.<String, String>of(), Map.of("AWS_CA_BUNDLE", "/dev/null"))) {
            try (Destination destination = open(environment)) {
                assertThatThrownBy(() -> destination.list("data"))
                        .isInstanceOf(SetupException.class)
                        .hasMessageContaining("AWS_CA_BUNDLE");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            https://b.s3.amazonaws.com   | ''                        | secure
            http://s3.corp.example       | ''                        | plain
            https://s3.corp.example      | localhost, .corp.example  |
            https://s3.corp.example      | CORP.example              |
            https://s3.corp.example      | *.corp.example            |
            https://s3.notcorp.example   | corp.example,,            | secure
            https://s3.corp.example      | *                         |
            https://s3.corp.example      | s3.corp.example:443       |
            https://s3.corp.example:9000 | s3.corp.example:443       | secure
            https://10.1.2.3             | 10.0.0.0/8                |
            https://11.1.2.3             | 10.0.0.0/8,2.3            | secure
            https://[fd00::1]:9000       | fd00::/8                  |
            https://[::1]:9000           | ::1                       |
            """)
    void aRequestTakesTheProxyOfItsSchemeUnlessItsHostIsExcepted(String url, String exceptions, @Nullable String proxy)
            throws URISyntaxException {
        Map<String, String> environment = Map.of(
                "https_proxy",
                "secure:3128\r",
                "HTTPS_PROXY",
                "http://loses:1",
                "HTTP_PROXY",
                "http://plain:3128/",
                "NO_PROXY",
                exceptions);

        assertThat(new Proxies(settings(environment, "", null)).proxyFor(HttpHost.create(url)))
                .isEqualTo(proxy == null ? null : new HttpHost("http", proxy, 3128));
    }

    @Test
    void aProxyThatIsNotValidIsRefusedWithoutItsPassword() {
        for (String url : List.of("socks5://me:hunter2@host:1", "http://me:hunter2 x@host")) {
            assertThatThrownBy(() -> new Proxies(settings(Map.of("HTTPS_PROXY", url), "", null)))
                    .hasMessageContaining("HTTPS_PROXY")
                    .hasMessageNotContaining("hunter2")
                    .hasNoCause();
        }
    }

    @Test
    void filesGoThroughAProxyThatWantsAPassword() throws IOException {
        try (Tunnel proxy = new Tunnel();
                Destination with = open(Map.of("AWS_CA_BUNDLE", authority.toString(), "HTTPS_PROXY", proxy.url()));
                Destination without = open(Map.of("HTTPS_PROXY", proxy.url().replaceFirst("me:.*@", "")))) {
            with.putInExistingFolder("other/file", Parts.of(new byte[] {7}), UploadLimits.patient(0));

            assertThat(with.read("other/file", 0, 9)).containsExactly(7);
            assertThat(proxy.tunnels).hasSize(2);
            assertThatThrownBy(() -> without.list("data")).hasMessageContaining("The proxy wants a user and password");
        }
    }

    @Test
    void aVariableOverridesTheProcessesProfileButNotOneThatTheUriNames() {
        String config = """
                [profile lab]
                region = lab-1
                endpoint_url = https://all.example
                services = own
                s3 =
                  addressing_style = virtual
                [services own]
                s3 =
                  endpoint_url = https://s3.example
                """;
        Map<String, String> environment = Map.of("AWS_PROFILE", "lab", "AWS_DEFAULT_REGION", "eu-west-1");

        AwsSettings ofProcess = settings(environment, config, null);
        assertThat(ofProcess.region()).contains("eu-west-1");
        assertThat(ofProcess.endpoint()).contains("https://s3.example");
        assertThat(ofProcess.usesPathStyle(true)).isFalse();
        assertThat(settings(environment, config, "lab").region()).contains("lab-1");
        assertThatThrownBy(() -> settings(environment, config, "typo")).hasMessageContaining("no AWS profile typo");
    }

    @Test
    void aProfileAssumesItsRoleThroughTheProxyAndWithThePrivateAuthority(@TempDir Path folder) throws IOException {
        Path config = Files.writeString(folder.resolve("config"), """
                [profile base]
                aws_access_key_id = base-key
                aws_secret_access_key = secret
                [profile lab]
                source_profile = base
                role_arn = arn:aws:iam::123456789012:role/backups
                region = lab-1
                endpoint_url = %s
                """.formatted(store.endpoint()));
        store.requests.clear();
        store.rule = request -> request.is("POST") && request.answer(200, """
                <AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role-key</AccessKeyId>
                <SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
                </Credentials></AssumeRoleResult></AssumeRoleResponse>""");
        try (Tunnel proxy = new Tunnel()) {
            String output = RestoreProcess.run(
                    "s3://backups/prod?profile=lab",
                    Map.of(
                            "AWS_CONFIG_FILE", config.toString(),
                            "AWS_CA_BUNDLE", authority.toString(),
                            "AWS_ENDPOINT_URL_STS", store.endpoint(),
                            "https_proxy", proxy.url(),
                            "no_proxy", "none.example"));

            assertThat(output).contains("keys: 0");
            assertThat(proxy.tunnels).hasSizeGreaterThan(1);
            assertThat(store.requests)
                    .filteredOn(request -> request.is("GET"))
                    .allSatisfy(request ->
                            assertThat(request.header("Authorization")).contains("role-key/", "/lab-1/s3/"));
        } finally {
            store.rule = _ -> false;
        }
    }

    @Test
    void aProfileUsesTheSessionOfASingleSignOn(@TempDir Path home) throws Exception {
        Path config = Files.writeString(home.resolve("config"), """
                [profile person]
                sso_session = office
                sso_account_id = 123456789012
                sso_role_name = backups
                [sso-session office]
                sso_region = us-east-1
                sso_start_url = %s
                """.formatted(store.endpoint()));
        String session =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest("office".getBytes(UTF_8)));
        Files.writeString(
                Files.createDirectories(home.resolve(".aws/sso/cache")).resolve(session + ".json"),
                "{\"accessToken\": \"token\", \"expiresAt\": \"2099-01-01T00:00:00Z\"}");
        store.requests.clear();
        store.rule = request -> "token".equals(request.header("x-amz-sso_bearer_token")) && request.answer(200, """
                {"roleCredentials": {"accessKeyId": "person-key", "secretAccessKey": "s", "sessionToken": "t",
                                     "expiration": 4000000000000}}""");
        try {
            String output = RestoreProcess.run(
                    "s3://backups/prod",
                    Map.of(
                            "HOME", home.toString(),
                            "AWS_PROFILE", "person",
                            "AWS_CONFIG_FILE", config.toString(),
                            "AWS_CA_BUNDLE", authority.toString(),
                            "AWS_ENDPOINT_URL", store.endpoint(),
                            "no_proxy", "*"));

            assertThat(output).contains("keys: 0");
            assertThat(List.copyOf(store.requests).getLast().header("Authorization"))
                    .contains("person-key/");
        } finally {
            store.rule = _ -> false;
        }
    }

    private static AwsSettings settings(Map<String, String> environment, String config, @Nullable String profile) {
        ProfileFile profiles = ProfileFile.builder()
                .type(ProfileFile.Type.CONFIGURATION)
                .content(config)
                .build();
        return new AwsSettings(environment, profiles, profile);
    }

    private static Destination open(Map<String, String> environment) {
        S3Location location = S3Location.parse("s3://backups/prod?endpoint=" + store.endpoint());
        return new S3Destination(
                location,
                new S3Clients(
                        location,
                        SeaweedFs.credentials("secret"),
                        MockS3.BRIEF_PAUSES,
                        S3Clients.Transport.HTTP,
                        () -> settings(environment, "", null)));
    }

    /** A proxy that leads only to the store, whatever it is asked for. */
    private static final class Tunnel implements AutoCloseable {
        final List<String> tunnels = new CopyOnWriteArrayList<>();
        private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

        private interface Work {
            void run() throws IOException;
        }

        Tunnel() throws IOException {
            start(() -> {
                while (true) {
                    Socket client = listener.accept();
                    start(() -> serve(client));
                }
            });
        }

        String url() {
            return "http://me:p%40ss+@127.0.0.1:" + listener.getLocalPort();
        }

        @Override
        public void close() throws IOException {
            listener.close();
        }

        private void serve(Socket client) throws IOException {
            try (client) {
                StringBuilder head = new StringBuilder();
                for (int next = 0; next >= 0 && head.indexOf("\r\n\r\n") < 0; head.append((char) next)) {
                    next = client.getInputStream().read();
                }
                if (head.indexOf(LOGIN) < 0) {
                    String refusal = String.join(
                            "\r\n",
                            "HTTP/1.1 407 Who",
                            "Proxy-Authenticate: Basic realm=p",
                            "Content-Length: 0",
                            "Connection: close");
                    client.getOutputStream().write((refusal + "\r\n\r\n").getBytes(UTF_8));
                    return;
                }
                tunnels.add(head.toString());
                try (Socket onward = new Socket(InetAddress.getLoopbackAddress(), store.port())) {
                    client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(UTF_8));
                    start(() -> onward.getInputStream().transferTo(client.getOutputStream()));
                    client.getInputStream().transferTo(onward.getOutputStream());
                }
            }
        }

        private static void start(Work work) {
            Thread.startVirtualThread(() -> {
                try {
                    work.run();
                } catch (IOException closed) {
                    // The test, or the connection, has ended.
                }
            });
        }
    }
}
