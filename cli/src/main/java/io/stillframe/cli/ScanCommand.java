package io.stillframe.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Printable;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "Print keys and values in order, from one snapshot, with a tab between them.")
final class ScanCommand extends ReadCommand {
    private static final int PAGE_ROWS = 4000;

    @Parameters(index = "0", arity = "0..1", paramLabel = "START", description = "The first key. " + Arguments.KEY_HELP)
    Key start = Key.EMPTY;

    @Parameters(index = "1", arity = "0..1", paramLabel = "END", description = "The key to stop before.")
    Key end = Key.EMPTY;

    @Option(names = "--prefix", paramLabel = "P", description = "Only the keys that start with P.")
    Key prefix = Key.EMPTY;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys. Default: no limit.")
    long limit = Long.MAX_VALUE;

    @Option(names = "--reverse", description = "Go from the last key to the first.")
    boolean reverse;

    private byte[] line = new byte[0];

    private interface RowPrinter {
        void print(Version row) throws IOException;
    }

    private interface Rows {
        /** Returns the key to go on from if the limit cut the scan short. */
        @Nullable
        Key printWith(RowPrinter printer) throws IOException;
    }

    @Override
    void checkUsage() {
        if (limit < 1) {
            throw badUsage("--limit must be at least 1.");
        }
        if (reverse && from != null) {
            throw badUsage("backups can only be read forwards, so --reverse does not go with --from.");
        }
        Span bounds = new Span(start, end);
        if (!bounds.endsAfter(start) || !bounds.overlaps(Span.ofPrefix(prefix))) {
            throw badUsage("no key can lie within these bounds. Check START, END and --prefix.");
        }
    }

    @Override
    void read(AsyncClient client, long timestamp) throws IOException {
        ScanPage first = Futures.await(readPage(span(), timestamp, limit));
        print(first.timestamp(), printer -> printRows(span(), first, printer));
    }

    @Override
    void read(Archive archive, Chain chain) throws IOException {
        Iterator<Version> rows = archive.scan(chain, span());
        // Before the answer begins, so that a failure to open the backups can still be the answer.
        boolean hasAny = rows.hasNext();
        print(chain.asOf(), printer -> {
            boolean more = hasAny;
            for (long left = limit; left > 0 && more; left--) {
                printer.print(rows.next());
                more = rows.hasNext();
            }
            return more ? rows.next().key() : null;
        });
    }

    private Direction direction() {
        return reverse ? Direction.REVERSE : Direction.FORWARD;
    }

    @Override
    Span span() {
        return new Span(start, end).intersect(Span.ofPrefix(prefix));
    }

    private void print(long timestamp, Rows rows) throws IOException {
        if (json) {
            printJson(timestamp, rows);
            return;
        }
        try (OutputStream out = streamAnswer()) {
            rows.printWith(row -> printLine(row, out));
        }
    }

    private void printLine(Version row, OutputStream out) throws IOException {
        int room = Printable.BYTES_PER_BYTE_MAX * row.logicalBytes() + 2;
        if (line.length < room) {
            line = new byte[room];
        }
        int length = Printable.write(row.key().bytes(), line, 0);
        line[length++] = '\t';
        length = Printable.write(Objects.requireNonNull(row.value()), line, length);
        line[length++] = '\n';
        out.write(line, 0, length);
    }

    private void printJson(long timestamp, Rows rows) throws IOException {
        try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
            // A scan that fails half-way must not leave a document that looks whole.
            out.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
            out.writeStartObject();
            out.writeStringField("as_of", Long.toString(timestamp));
            out.writeArrayFieldStart("rows");
            Key resume = rows.printWith(row -> VersionJson.write(out, row));
            out.writeEndArray();
            out.writeObjectField("resume", resume);
            out.writeEndObject();
            out.writeRaw('\n');
        }
    }

    /** Reads each page while it prints the one before. Returns the key to go on from if the limit cut the scan short. */
    private @Nullable Key printRows(Span span, ScanPage first, RowPrinter printer) throws IOException {
        ScanPage page = first;
        long left = limit;
        while (true) {
            left -= page.rows().size();
            Key resume = page.resume();
            CompletableFuture<ScanPage> next = resume == null || left == 0
                    ? null
                    : readPage(direction().rest(span, resume), first.timestamp(), left);
            for (Version row : page.rows()) {
                printer.print(row);
            }
            if (next == null) {
                return resume;
            }
            page = Futures.await(next);
        }
    }

    private CompletableFuture<ScanPage> readPage(Span span, long timestamp, long rowsLeft) {
        return cluster().client().scan(span, timestamp, (int) Math.min(rowsLeft, PAGE_ROWS), direction());
    }
}
