package io.stillframe.sim.cluster;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.RowFormat;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Imports the restored keys. One or two commands send the rows, each batch to any node. */
final class Imports implements Activity {
    private static final Duration PAUSE_MAX = Duration.ofMillis(400);

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final Operator operator;
    private List<Version> rows = List.of();
    private ImportCalls.@Nullable Ticket running;

    Imports(Stage stage) {
        world = stage.world();
        simulator = world.simulator();
        terminal = stage.terminal();
        operator = stage.operator();
    }

    @Override
    public List<Runnable> chores() {
        return List.of(this::importFile);
    }

    private void importFile() {
        rows = world.keys().restored.stream()
                .filter(key -> key.equals(world.keys().restored.getFirst()) || simulator.chance(0.7))
                .map(key -> new Version(key, 0, world.newValue()))
                .toList();
        List<Key> cuts = rows.stream()
                .skip(1)
                .map(Version::key)
                .filter(_ -> simulator.chance(0.2))
                .toList();
        long checksum = simulator.random().nextLong();
        long bytes = rows.stream().mapToLong(Version::logicalBytes).sum();
        ImportedFile file = new ImportedFile(checksum, rows.size(), bytes, 0, cuts);
        operator.restores().empty();
        operator.restores()
                .load(
                        new ImportCalls.StartImport(checksum, Keyspace.RESTORED, file),
                        () -> Restores.valuesOf(rows),
                        job -> {
                            ImportCalls.Ticket ticket = new ImportCalls.Ticket(job.job(), checksum);
                            running = ticket;
                            for (int commands = simulator.random().nextInt(1, 3); commands > 0; commands--) {
                                keepSending(ticket, rows, null);
                            }
                            operator.maybeBackUpBeside(job);
                        });
        running = null;
    }

    /** As for the real command, a batch's refusal is final only if the job then still wants rows. */
    private void keepSending(ImportCalls.Ticket ticket, List<Version> file, @Nullable Throwable setback) {
        if (!ticket.equals(running)) {
            return;
        }
        terminal.send(new ImportCalls.ListMissingRows(ticket))
                .whenComplete((_, failure) -> requireTransient(failure))
                .thenCompose(missing -> {
                    if (missing.spans().isEmpty()) {
                        return CompletableFuture.completedFuture(null);
                    }
                    requireTransient(setback);
                    return sendBatch(ticket, file, simulator.pick(missing.spans()));
                })
                .whenComplete((_, failure) -> simulator.after(
                        simulator.between(Duration.ofMillis(5), PAUSE_MAX), () -> keepSending(ticket, file, failure)));
    }

    private void requireTransient(@Nullable Throwable failure) {
        if (failure != null && !Futures.isTransient(failure)) {
            simulator.fail("An import's command gave up: " + Futures.messageOf(failure), failure);
        }
    }

    private CompletableFuture<Void> sendBatch(ImportCalls.Ticket ticket, List<Version> file, Span missing) {
        Span span = file.stream()
                .map(Version::key)
                .filter(missing::contains)
                .skip(simulator.random().nextInt(1, 8))
                .findFirst()
                .map(missing::withEnd)
                .orElse(missing);
        ByteWriter out = new ByteWriter(1024);
        file.stream()
                .filter(row -> span.contains(row.key()))
                .forEach(row -> RowFormat.write(out, row.key().bytes(), row.value(), row.expires()));
        String node = simulator.pick(world.shape().addresses());
        return terminal.sendTo(node, new ImportCalls.OpenBatch(ticket)).thenCompose(opened -> {
            CompletableFuture<?> sent = out.size() == 0
                    ? CompletableFuture.completedFuture(null)
                    : terminal.sendTo(node, new ImportCalls.SendRows(opened.batch(), ByteBuffer.wrap(out.toBytes())));
            return sent.thenCompose(_ -> load(node, new ImportCalls.LoadBatch(opened.batch(), span)));
        });
    }

    private CompletableFuture<Void> load(String node, ImportCalls.LoadBatch call) {
        return terminal.sendTo(node, call)
                .thenCompose(loading -> loading.done() ? CompletableFuture.completedFuture(null) : load(node, call));
    }
}
