package io.stillframe.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "changes", description = "Print a line of JSON for each write and delete after a time.")
final class ChangesCommand extends ClusterAction {
    private static final int PAGE_VERSIONS = 10_000;

    /** How often an idle feed prints its resolved time. */
    private static final Duration IDLE_PERIOD = Duration.ofMillis(500);

    @Option(names = "--from", paramLabel = "T", description = "Start after T: " + Moment.FORMS + ".")
    @Nullable
    Moment from;

    @Option(
            names = "--cursor",
            paramLabel = "C",
            description = "Go on from the last cursor that an earlier run printed.")
    @Nullable
    String savedCursor;

    @Option(names = "--prefix", paramLabel = "P", description = "Only the keys that start with P.")
    Key prefix = Key.EMPTY;

    @Option(names = "--follow", description = "Go on with new changes until stopped, also through outages.")
    boolean follow;

    private long printedResolved;

    @Override
    void run() throws IOException {
        if ((from == null) == (savedCursor == null)) {
            throw badUsage("give either --from or --cursor.");
        }
        AsyncClient client = cluster().client();
        Span span = Span.ofPrefix(prefix);
        long start = timestampOf(from);
        long end = follow ? Long.MAX_VALUE : Futures.await(client.now(span));
        Duration wait = follow ? IDLE_PERIOD : Duration.ZERO;
        Supplier<CompletableFuture<ChangePage>> first = () -> savedCursor == null
                ? client.changes(span, start, PAGE_VERSIONS, Duration.ZERO)
                : client.changes(span, savedCursor, PAGE_VERSIONS, Duration.ZERO);
        ChangePage page = await(first.get(), first);
        try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
            out.setRootValueSeparator(null);
            // A saved cursor may be in a pass that left keys behind for a job which has ended since.
            boolean mayBeInOldPass = savedCursor != null;
            while (page.resolved() < end && (follow || mayBeInOldPass || !page.awaitsRestore())) {
                mayBeInOldPass &= !page.awaitsRestore();
                String cursor = page.cursor();
                Supplier<CompletableFuture<ChangePage>> request =
                        () -> client.changes(span, cursor, PAGE_VERSIONS, wait);
                CompletableFuture<ChangePage> next = request.get();
                print(out, page);
                page = await(next, request);
            }
            print(out, page);
        }
        if (page.resolved() < end) {
            throw new Failure("the changes of some keys are missing, since a restore or an import has closed them."
                    + " Wait for it to end (see 'stillframe job list'), or use --follow.");
        }
    }

    private ChangePage await(CompletableFuture<ChangePage> asked, Supplier<CompletableFuture<ChangePage>> askAgain) {
        for (CompletableFuture<ChangePage> page = asked; ; page = askAgain.get()) {
            try {
                return Futures.await(page);
            } catch (StillframeException e) {
                if (!follow || !Futures.isTransient(e) || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                note("Still trying: " + e.getMessage());
            }
        }
    }

    private void print(JsonGenerator out, ChangePage page) throws IOException {
        for (Version version : page.versions()) {
            VersionJson.write(out, version);
            out.writeRaw('\n');
        }
        if (page.resolved() > printedResolved || !page.versions().isEmpty()) {
            printedResolved = page.resolved();
            out.writeStartObject();
            out.writeStringField("resolved", Long.toString(page.resolved()));
            out.writeStringField("cursor", page.cursor());
            out.writeEndObject();
            out.writeRaw('\n');
        }
        out.flush();
    }
}
