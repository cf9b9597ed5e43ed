package io.stillframe.archive.destination;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A small S3 on loopback, which a test gives the rules and the gaps of a real store. */
public final class MockS3 implements AutoCloseable {
    static final S3Clients.Timeouts BRIEF_PAUSES =
            new S3Clients.Timeouts(Duration.ofSeconds(15), Duration.ofSeconds(120), Duration.ofMillis(10));

    /** The ways to answer give true, so that a rule can end in one. */
    public record Request(HttpExchange exchange, String key, Map<String, String> query, byte[] body) {
        public boolean is(String method) {
            return exchange.getRequestMethod().equals(method);
        }

        public @Nullable String header(String name) {
            return exchange.getRequestHeaders().getFirst(name);
        }

        public Request with(String header, String value) {
            exchange.getResponseHeaders().add(header, value);
            return this;
        }

        public boolean refuse(int status, String code) {
            return refuse(status, code, "mock");
        }

        public boolean refuse(int status, String code, String message) {
            return answer(status, "<Error><Code>" + code + "</Code><Message>" + message + "</Message></Error>");
        }

        public boolean answer(int status, String text) {
            return answer(status, text.getBytes(UTF_8));
        }

        public boolean answer(int status, byte[] content) {
            try (exchange) {
                boolean empty = content.length == 0 || is("HEAD");
                exchange.sendResponseHeaders(status, empty ? -1 : content.length);
                exchange.getResponseBody().write(content, 0, empty ? 0 : content.length);
                return true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Those of a batch of deletes. */
        public List<String> keysInBody() {
            return Pattern.compile("<Key>(.*?)</Key>")
                    .matcher(new String(body, UTF_8))
                    .results()
                    .map(match -> match.group(1))
                    .toList();
        }
    }

    volatile Comparator<String> order = Comparator.naturalOrder();
    public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    public final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    /** Sees each request first, and says whether it has answered. */
    public volatile Predicate<Request> rule = _ -> false;

    volatile int namesPerPage = 1_000;

    private final HttpServer server;

    public MockS3() throws IOException {
        this(HttpServer.create());
    }

    private MockS3(HttpServer server) throws IOException {
        this.server = server;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", this::serve);
        server.start();
    }

    static MockS3 withTls(SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return new MockS3(server);
    }

    /** As a key does that may not delete. */
    public static boolean refuseDeletes(Request request) {
        if (!request.is("POST")) {
            return request.is("DELETE") && request.refuse(403, "AccessDenied");
        }
        String error = "<Error><Key>" + request.keysInBody().getFirst() + "</Key><Code>AccessDenied</Code></Error>";
        return request.answer(200, "<DeleteResult>" + error + "</DeleteResult>");
    }

    int port() {
        return server.getAddress().getPort();
    }

    String endpoint() {
        return (server instanceof HttpsServer ? "https" : "http") + "://127.0.0.1:" + port();
    }

    /** The collection {@code prod}. */
    public Destination open() {
        return open("");
    }

    Destination open(String options) {
        return open(options, BRIEF_PAUSES);
    }

    Destination open(String options, S3Clients.Timeouts timeouts) {
        S3Location location = S3Location.parse("s3://backups/prod?endpoint=" + endpoint() + options);
        return new S3Destination(location, SeaweedFs.credentials("secret"), timeouts);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        Map<String, String> query = new HashMap<>();
        for (String option : Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "")
                .split("&", -1)) {
            String[] parts = option.split("=", 2);
            query.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
        }
        String key = exchange.getRequestURI().getPath().replaceFirst("^/backups/?", "");
        Request request =
                new Request(exchange, key, query, exchange.getRequestBody().readAllBytes());
        requests.add(request);
        if (!rule.test(request)) {
            answer(request);
        }
    }

    private void answer(Request request) {
        byte[] content = objects.get(request.key());
        String range = request.header("Range");
        if (request.is("PUT") && request.header("If-None-Match") != null) {
            var _ = objects.putIfAbsent(request.key(), request.body()) == null
                    ? request.answer(200, "")
                    : request.refuse(412, "PreconditionFailed");
        } else if (request.is("PUT")) {
            objects.put(request.key(), request.body());
            request.answer(200, "");
        } else if (request.is("DELETE")) {
            objects.remove(request.key());
            request.answer(204, "");
        } else if (request.is("POST")) {
            request.keysInBody().forEach(objects::remove);
            request.answer(200, "<DeleteResult/>");
        } else if (request.query().containsKey("prefix")) {
            list(request);
        } else if (content == null) {
            request.refuse(404, "NoSuchKey");
        } else if (range == null) {
            request.answer(200, content);
        } else {
            long[] ends = Arrays.stream(range.substring("bytes=".length()).split("-", 2))
                    .mapToLong(Long::parseLong)
                    .toArray();
            int first = Math.clamp(ends[0], 0, content.length);
            request.answer(206, Arrays.copyOfRange(content, first, Math.clamp(ends[1] + 1, 0, content.length)));
        }
    }

    private void list(Request request) {
        Map<String, String> query = request.query();
        String prefix = query.getOrDefault("prefix", "");
        boolean second = query.containsKey("list-type");
        String after = second
                ? query.getOrDefault("continuation-token", query.getOrDefault("start-after", ""))
                : query.getOrDefault("marker", "");
        List<String> names = objects.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> prefix + key.substring(prefix.length()).replaceFirst("/.*", "/"))
                .distinct()
                .filter(name -> after.isEmpty() || order.compare(name, after) > 0)
                .sorted(order)
                .toList();
        StringBuilder page = new StringBuilder("<ListBucketResult>");
        for (String name : names.stream().limit(namesPerPage).toList()) {
            page.append(
                    name.endsWith("/") && !name.equals(prefix)
                            ? "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>".formatted(name)
                            : "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                                    .formatted(name, objects.getOrDefault(name, new byte[0]).length));
        }
        page.append("<IsTruncated>" + (names.size() > namesPerPage) + "</IsTruncated>");
        if (second && names.size() > namesPerPage) {
            page.append("<NextContinuationToken>" + names.get(namesPerPage - 1) + "</NextContinuationToken>");
        }
        request.answer(200, page + "</ListBucketResult>");
    }
}
