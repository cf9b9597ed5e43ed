import static java.nio.charset.StandardCharsets.US_ASCII;

import module java.base;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;

/**
 * The fault test's user of the Java client. It prints events of the record until its input is closed.
 *
 * <p>Arguments: ADDRESSES CERTS, and then "stream REGISTERS COUNTERS", "pay STEMS", "visit KEYS_IN_HEX" or
 * "flood KEYS VALUE_BYTES:OUTSTANDING_BYTES...". Lists have commas, and CERTS may be empty.
 * On Linux, System.nanoTime is the recorder's monotonic clock.
 */
final class JavaClient {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int BURST = 6;
    private static final int BURST_PAUSE_MILLIS = 40;
    private static final int VISIT_PAUSE_MILLIS = 250;
    private static final int IN_FLIGHT_MAX = 1000;

    /** Above every value and amount that the recorder's other clients use. */
    private long lastUnique = 1_000_000_000;

    private final Queue<Map<String, Object>> events = new ConcurrentLinkedQueue<>();
    private final Semaphore inFlight = new Semaphore(IN_FLIGHT_MAX);
    private final Random random = new Random();
    private volatile boolean stopped;
    private ClientOptions options;
    private Tls tls;

    void main(String[] arguments) throws Exception {
        options = ClientOptions.of(arguments[0].split(","));
        tls = arguments[1].isEmpty() ? null : Tls.load(Path.of(arguments[1]));
        Thread.ofPlatform().daemon().start(() -> {
            IO.readln();
            stopped = true;
        });
        List<String> keys = List.of(arguments[3].split(","));
        if (arguments[2].equals("stream")) {
            stream(keys, List.of(arguments[4].split(",")));
        } else if (arguments[2].equals("pay")) {
            pay(keys, Long.parseLong(arguments[4]));
        } else if (arguments[2].equals("visit")) {
            visit(keys.stream().map(key -> Key.of(HexFormat.of().parseHex(key))).toList());
        } else {
            flood(keys, List.of(arguments).subList(4, arguments.length));
        }
        printEvents();
    }

    /** It never waits for an answer, so a change of leader meets many writes of one key in flight. */
    private void stream(List<String> registers, List<String> counters) throws Exception {
        try (StillframeClient client = StillframeClient.connect(options, tls)) {
            client.now(); // So that no recorded request waits for the first connections.
            while (!stopped) {
                String register = pick(registers);
                String counter = pick(counters);
                for (int i = 0; i < BURST; i++) {
                    sendAny(client.async(), register, counter);
                }
                writeAcrossRanges(client.async(), pick(registers), pick(counters));
                multiGet(client.async(), List.of(pick(registers), pick(registers), pick(counters)));
                printEvents();
                Thread.sleep(BURST_PAUSE_MILLIS);
            }
            inFlight.acquire(IN_FLIGHT_MAX);
        }
    }

    private void sendAny(AsyncClient client, String register, String counter) throws InterruptedException {
        long number = ++lastUnique;
        String text = Long.toString(number);
        Key key = Key.of(register);
        switch (random.nextInt(6)) {
            case 0 -> send(List.of("SF.GET", register), () -> client.get(key).thenApply(JavaClient::asReply));
            case 1, 2 -> send(List.of("INCRBY", counter, text), () -> client.increment(Key.of(counter), number));
            default -> send(List.of("SF.PUT", register, text), () -> client.put(key, text.getBytes(US_ASCII)));
        }
    }

    private void writeAcrossRanges(AsyncClient client, String register, String counter) throws InterruptedException {
        String text = Long.toString(++lastUnique);
        List<Step> steps = List.of(
                Step.put(Key.of(register), text.getBytes(US_ASCII)), new Step.Increment(Key.of(counter), lastUnique));
        send(
                List.of("SF.TXN", "PUT", register, text, "INCRBY", counter, text),
                () -> client.write(new Write(List.of(), steps, false))
                        .thenApply(written -> List.of(
                                written.timestamp(),
                                new String(written.results().getLast().value(), US_ASCII))));
    }

    private void multiGet(AsyncClient client, List<String> keys) throws InterruptedException {
        send(
                Stream.concat(Stream.of("MGET"), keys.stream()).toList(),
                () -> client.multiGet(keys.stream().map(Key::of).toList())
                        .thenApply(versions -> versions.stream().map(JavaClient::text).toList()));
    }

    private void send(List<String> command, Supplier<CompletableFuture<?>> call) throws InterruptedException {
        inFlight.acquire();
        Map<String, Object> event = new HashMap<>(
                Map.of("type", "request", "connection", 0, "node", "java", "command", command, "start", now()));
        call.get().whenComplete((reply, failure) -> {
            event.put("end", now());
            event.put(failure == null ? "reply" : "error", failure == null ? reply : describe(failure));
            events.add(event);
            inFlight.release();
        });
    }

    /** Reads every key, in rounds. It is there to be a client of each leader, and its answers are not judged. */
    private void visit(List<Key> keys) throws Exception {
        try (StillframeClient client = StillframeClient.connect(options, tls)) {
            while (!stopped) {
                List<CompletableFuture<Boolean>> reads = keys.stream()
                        .map(key -> client.async().get(key).handle((_, failure) -> failure == null))
                        .toList();
                events.add(Map.of("answered", reads.stream().filter(CompletableFuture::join).count()));
                printEvents();
                Thread.sleep(VISIT_PAUSE_MILLIS);
            }
        }
    }

    /** Every write also increments a key of its own, its mark. */
    private void pay(List<String> stems, long firstTurn) throws Exception {
        lastUnique = firstTurn;
        Key counter = Key.of("{counter}");
        try (StillframeClient client = StillframeClient.connect(options, tls)) {
            Thread transactions = Thread.ofPlatform().start(() -> runTransactions(client, stems, firstTurn));
            while (!stopped) {
                for (int i = 0; i < BURST; i++) {
                    long turn = ++lastUnique;
                    List<Step> steps = switch (i) {
                        case 0 -> List.of(Step.put(
                                Key.of(pick(stems) + "lease"), new byte[1], Lifetime.of(Duration.ofSeconds(1))));
                        case 1, 2 -> List.of(new Step.Increment(counter, 1));
                        default -> List.of(
                                new Step.Increment(Key.of(pick(stems) + "account"), -turn),
                                new Step.Increment(Key.of(pick(stems) + "account"), turn));
                    };
                    // Transactions that only increment are not ordered, so the counter's marks are in its group.
                    boolean counts = steps.getFirst().key().equals(counter);
                    sendMarked(client.async(), steps, (counts ? "{counter}" : pick(stems)) + turn, turn, counts);
                }
                printEvents();
                Thread.sleep(2 * BURST_PAUSE_MILLIS);
            }
            transactions.join();
            inFlight.acquire(IN_FLIGHT_MAX);
        }
    }

    private void sendMarked(AsyncClient client, List<Step> steps, String mark, long turn, boolean counts)
            throws InterruptedException {
        inFlight.acquire();
        List<Step> all = Stream.concat(steps.stream(), Stream.of(new Step.Increment(Key.of(mark), 1))).toList();
        client.write(new Write(List.of(), all, false)).whenComplete((written, failure) -> {
            Map<String, Object> event = new HashMap<>(Map.of("mark", mark, "turn", turn));
            if (failure != null) {
                event.put("error", describe(failure));
            } else if (counts) {
                event.put("count", Long.parseLong(new String(written.results().getFirst().value(), US_ASCII)));
            }
            events.add(event);
            inFlight.release();
        });
    }

    /** Each reads and scans slowly, so that a switchover falls into its middle. */
    private void runTransactions(StillframeClient client, List<String> stems, long first) {
        for (long number = first; !stopped; number++) {
            String mark = pick(stems) + "run" + number;
            try {
                client.run(transaction -> {
                    transaction.get(Key.of(stems.getLast() + "run"));
                    LockSupport.parkNanos(Duration.ofMillis(BURST_PAUSE_MILLIS).toNanos());
                    transaction.scan(Span.ofPrefix(Key.of(stems.getFirst() + "none")), 1);
                    transaction.put(Key.of(stems.getLast() + "run"), mark.getBytes(US_ASCII));
                    transaction.increment(Key.of(mark), 1);
                    return mark;
                });
                events.add(Map.of("mark", mark));
            } catch (StillframeException failure) {
                events.add(Map.of("mark", mark, "error", describe(failure)));
            }
        }
    }

    private void flood(List<String> keys, List<String> clients) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Callable<Boolean>> floods = new ArrayList<>();
            for (String sizes : clients) {
                int[] bytes = Stream.of(sizes.split(":")).mapToInt(Integer::parseInt).toArray();
                floods.add(() -> events.add(floodFromOneClient(keys, bytes[0], bytes[1])));
            }
            for (Future<Boolean> flood : threads.invokeAll(floods)) {
                flood.get();
            }
        }
    }

    /** No key has version 1, so these writes pass through the log and leave nothing for backups to carry. */
    private Map<String, Object> floodFromOneClient(List<String> keys, int valueBytes, int outstandingBytes)
            throws InterruptedException {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        Map<String, Answers> answers = new ConcurrentHashMap<>();
        Semaphore unanswered = new Semaphore(Integer.MAX_VALUE);
        try (var client = StillframeClient.connect(options.withOutstandingBytesMax(outstandingBytes), tls)) {
            while (!stopped) {
                double start = now();
                unanswered.acquire();
                var write = client.async().putIfVersion(Key.of(pick(keys)), value, 1);
                write.whenComplete((_, failure) -> {
                    String outcome = failure == null ? "answered" : describe(failure).split(" ")[0];
                    answers.merge(outcome, new Answers(1, now() - start), Answers::plus);
                    unanswered.release();
                });
                if (write.isCompletedExceptionally()) {
                    Thread.sleep(1);
                }
            }
            unanswered.acquire(Integer.MAX_VALUE);
        }
        return Map.of("type", "flood", "client", "Java, " + valueBytes + " B", "answers", answers);
    }

    record Answers(long count, double longest) {
        Answers plus(Answers other) {
            return new Answers(count + other.count, Math.max(longest, other.longest));
        }
    }

    private void printEvents() throws IOException {
        while (!events.isEmpty()) {
            IO.println(JSON.writeValueAsString(events.remove()));
        }
    }

    private String pick(List<String> keys) {
        return keys.get(ThreadLocalRandom.current().nextInt(keys.size()));
    }

    private static List<Object> asReply(Version version) {
        return version.isLive() ? List.of(text(version), version.timestamp()) : null;
    }

    private static String text(Version version) {
        return version.isLive() ? new String(version.value(), US_ASCII) : null;
    }

    private static String describe(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof StillframeException known ? known.code() + " " + known.getMessage() : "CRASH " + cause;
    }

    private static double now() {
        return System.nanoTime() / 1e9;
    }
}
