package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scan", description = "Print keys and values in order, from one snapshot, with a tab between them.")
final class ScanCommand extends ClusterAction {
    private static final int PAGE_ROWS = 1000;

    @Parameters(index = "0", arity = "0..1", paramLabel = "START", description = "The first key. " + Arguments.KEY_HELP)
    Key start = Key.EMPTY;

    @Parameters(index = "1", arity = "0..1", paramLabel = "END", description = "The key to stop before.")
    Key end = Key.EMPTY;

    @Option(names = "--prefix", paramLabel = "P", description = "Only the keys that start with P.")
    Key prefix = Key.EMPTY;

    @Option(names = "--as-of", paramLabel = "T", description = "Read the past: " + Moment.FORMS + ".")
    @Nullable
    Moment asOf;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys. Default: no limit.")
    long limit = Long.MAX_VALUE;

    private interface RowPrinter {
        void print(Version row) throws IOException;
    }

    @Override
    void run() throws IOException {
        if (limit < 1) {
            throw badUsage("--limit must be at least 1.");
        }
        Span bounds = new Span(start, end);
        if (!bounds.endsAfter(start) || !bounds.overlaps(Span.ofPrefix(prefix))) {
            throw badUsage("no key can lie within these bounds. Check START, END and --prefix.");
        }
        Span span = bounds.intersect(Span.ofPrefix(prefix));
        ScanPage first = read(span, asOf == null ? Request.LATEST : timestampOf(asOf), limit);
        if (json) {
            printJson(span, first);
        } else {
            printText(span, first);
        }
    }

    private void printText(Span span, ScanPage first) throws IOException {
        try (OutputStream out = streamAnswer()) {
            printRows(span, first, row -> out.write(line(row).getBytes(UTF_8)));
        }
    }

    private static String line(Version row) {
        return row.key() + "\t" + Key.of(Objects.requireNonNull(row.value())) + "\n";
    }

    private void printJson(Span span, ScanPage first) throws IOException {
        try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
            // A scan that fails half-way must not leave a document that looks whole.
            out.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
            out.writeStartObject();
            out.writeStringField("as_of", Long.toString(first.timestamp()));
            out.writeArrayFieldStart("rows");
            Key resume = printRows(span, first, row -> VersionJson.write(out, row));
            out.writeEndArray();
            out.writeObjectField("resume", resume);
            out.writeEndObject();
            out.writeRaw('\n');
        }
    }

    /** Returns the key to go on from if the limit cut the scan short. */
    private @Nullable Key printRows(Span span, ScanPage first, RowPrinter printer) throws IOException {
        ScanPage page = first;
        long left = limit;
        while (true) {
            for (Version row : page.rows()) {
                printer.print(row);
            }
            left -= page.rows().size();
            Key resume = page.resume();
            if (resume == null || left == 0) {
                return resume;
            }
            page = read(span.withStart(resume), first.timestamp(), left);
        }
    }

    private ScanPage read(Span span, long timestamp, long rowsLeft) {
        return Futures.await(cluster().client().scan(span, timestamp, (int) Math.min(rowsLeft, PAGE_ROWS)));
    }
}
