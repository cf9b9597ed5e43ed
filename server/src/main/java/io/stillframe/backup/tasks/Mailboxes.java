package io.stillframe.backup.tasks;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.SealedFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How workers and their cluster speak: through two files for each worker, of which each side replaces one. Each holds its
 * writer's whole state, so a write that is lost or late needs no rule of its own. The calls block.
 */
record Mailboxes(SealedFiles files) {
    /** Each side writes its file at most this often, since some stores allow no more for one name. */
    static final Duration PERIOD = Duration.ofSeconds(1);
    /** A worker without tasks reports this often. */
    static final Duration HEARTBEAT = Duration.ofSeconds(3);

    private static final String ORDERS = ".orders";
    private static final String REPORT = ".report";

    record Order(long attempt, Task task) {}

    /** All that the worker is to do, or to keep the answer of. */
    record Orders(List<Order> orders) {}

    /**
     * A worker's state.
     *
     * @param beat differs from the last report's, so that no two clocks need to agree
     * @param at its time of day. It counts only until a leader has seen two reports
     * @param progress changes whenever a task gets anywhere
     * @param unanswered the attempts that it knows of and has yet to answer
     */
    record Report(long beat, long at, int threads, long progress, List<Long> unanswered, Map<Long, Answer> answers) {}

    static Mailboxes of(Archive archive) {
        return new Mailboxes(archive.merges().withPresentKey());
    }

    List<String> workers() {
        return files.destination().list(Layout.WORKERS).stream()
                .filter(name -> name.endsWith(REPORT))
                .map(name -> name.substring(0, name.length() - REPORT.length()))
                .toList();
    }

    @Nullable
    Report reportOf(String worker) {
        return files.readIfSound(nameOf(worker, REPORT), Report.class);
    }

    List<Order> ordersFor(String worker) {
        Orders orders = files.readIfSound(nameOf(worker, ORDERS), Orders.class);
        return orders == null ? List.of() : orders.orders();
    }

    void report(String worker, Report report) {
        files.put(nameOf(worker, REPORT), report);
    }

    void order(String worker, List<Order> orders) {
        files.put(nameOf(worker, ORDERS), new Orders(orders));
    }

    void remove(String worker) {
        files.destination().deleteIfAllowed(List.of(nameOf(worker, ORDERS), nameOf(worker, REPORT)));
    }

    private static String nameOf(String worker, String suffix) {
        return Layout.WORKERS + "/" + worker + suffix;
    }
}
