package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.auth.AuthScope;
import org.apache.hc.client5.http.auth.CredentialsProvider;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.impl.auth.BasicCredentialsProvider;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;

/** Routes each request by {@code HTTPS_PROXY}, {@code HTTP_PROXY} and {@code NO_PROXY}. A name in lower case wins. */
final class Proxies extends DefaultRoutePlanner {
    private static final Pattern NETWORK = Pattern.compile("(.+)/(\\d{1,3})");
    private static final Pattern WITH_PORT = Pattern.compile("([^:]+|\\[.+]):(\\d+)");

    private final BasicCredentialsProvider passwords = new BasicCredentialsProvider();
    private final @Nullable HttpHost forHttp;
    private final @Nullable HttpHost forHttps;
    private final List<String> exceptions;

    Proxies(AwsSettings settings) {
        super(null);
        forHttp = settings.variable("http_proxy", "HTTP_PROXY").map(this::add).orElse(null);
        // Unlike the AWS command line: HTTP_PROXY alone was how 0.6.0 reached a store, and its backups must not stop.
        forHttps =
                settings.variable("https_proxy", "HTTPS_PROXY").map(this::add).orElse(forHttp);
        exceptions = List.of(settings.variable("no_proxy", "NO_PROXY")
                .orElse("")
                .toLowerCase(Locale.ROOT)
                .split("[,\\s]+", -1));
    }

    boolean areSet() {
        return forHttps != null;
    }

    CredentialsProvider passwords() {
        return passwords;
    }

    @Nullable
    HttpHost proxyFor(HttpHost target) {
        boolean secure = target.getSchemeName().equals("https");
        String host = target.getHostName().toLowerCase(Locale.ROOT);
        int port = target.getPort() >= 0 ? target.getPort() : secure ? 443 : 80;
        return exceptions.stream().anyMatch(entry -> covers(entry, host, port)) ? null : secure ? forHttps : forHttp;
    }

    @Override
    protected @Nullable HttpHost determineProxy(HttpHost target, HttpContext context) {
        return proxyFor(target);
    }

    private static boolean covers(String entry, String host, int port) {
        Matcher withPort = WITH_PORT.matcher(entry);
        if (withPort.matches()) {
            return withPort.group(2).equals(Integer.toString(port)) && covers(withPort.group(1), host, port);
        }
        if (entry.equals("*")) {
            return true;
        }
        Matcher network = NETWORK.matcher(entry);
        byte[] wanted = addressIn(network.matches() ? network.group(1) : entry);
        byte[] actual = addressIn(host);
        if (wanted == null || actual == null) {
            String domain = entry.replaceFirst("^\\*?\\.", "");
            return !domain.isEmpty() && (host.equals(domain) || host.endsWith("." + domain));
        }
        int bits = wanted.length * Byte.SIZE;
        int hostBits = network.matches() ? bits - Integer.parseInt(network.group(2)) : 0;
        return wanted.length == actual.length
                && new BigInteger(1, wanted).xor(new BigInteger(1, actual)).bitLength() <= hostBits;
    }

    /** Null for a name, which is not looked up: behind a proxy that often fails. */
    private static byte @Nullable [] addressIn(String text) {
        try {
            return InetAddress.ofLiteral(text).getAddress();
        } catch (IllegalArgumentException name) {
            return null;
        }
    }

    private HttpHost add(String text) {
        try {
            URI url = new URI(text.contains("://") ? text : "http://" + text);
            String authority = Objects.requireNonNullElse(url.getRawAuthority(), "");
            int at = authority.lastIndexOf('@');
            HttpHost given = HttpHost.create(url.getScheme() + "://" + authority.substring(at + 1));
            if (!given.getSchemeName().matches("https?")) {
                throw invalid();
            }
            int usualPort = given.getSchemeName().equals("https") ? 443 : 80;
            HttpHost proxy = new HttpHost(
                    given.getSchemeName(), given.getHostName(), given.getPort() < 0 ? usualPort : given.getPort());
            if (at >= 0) {
                String[] login = authority.substring(0, at).split(":", 2);
                char[] password = decode(login.length == 2 ? login[1] : "").toCharArray();
                passwords.setCredentials(
                        new AuthScope(proxy), new UsernamePasswordCredentials(decode(login[0]), password));
            }
            return proxy;
        } catch (URISyntaxException | IllegalArgumentException e) {
            // Without the exception, which repeats the password.
            throw invalid();
        }
    }

    private static String decode(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }

    private static SetupException invalid() {
        return new SetupException(
                "HTTPS_PROXY and HTTP_PROXY must be like http://HOST:PORT or http://USER:PASSWORD@HOST:PORT, with"
                        + " special characters percent-encoded",
                null);
    }
}
