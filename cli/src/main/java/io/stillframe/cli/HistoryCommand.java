package io.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Print a key's versions, newest first.")
final class HistoryCommand extends ReadCommand {
    private static final int PAGE_VERSIONS = 4000;

    @Parameters(paramLabel = "KEY", description = Arguments.KEY_HELP)
    Key key;

    @Option(names = "--limit", paramLabel = "N", description = "Only the newest N versions. Default: no limit.")
    long limit = Long.MAX_VALUE;

    @Override
    void checkUsage() {
        if (limit < 1) {
            throw badUsage("--limit must be at least 1.");
        }
        Validation.checkKey(key);
    }

    @Override
    void read(AsyncClient client, long timestamp) throws IOException {
        long newest = timestamp == Request.LATEST ? Futures.await(client.now(new Span(key, key.next()))) : timestamp;
        print(newest, action -> {
            Response.Rows page = readPage(client, 0, newest);
            page.versions().forEach(action);
            while (page.resume() != null) {
                page = readPage(client, page.versions().getLast().timestamp(), newest);
                page.versions().forEach(action);
            }
        });
    }

    @Override
    void read(Archive archive, Chain chain) throws IOException {
        print(chain.asOf(), action -> archive.forEachVersion(chain, key, action));
    }

    @Override
    Span span() {
        return new Span(key, key.next());
    }

    private Response.Rows readPage(AsyncClient client, long after, long newest) {
        return (Response.Rows) Futures.await(client.send(Request.Scan.versionsOf(key, after, newest, PAGE_VERSIONS)));
    }

    private void print(long timestamp, Consumer<Consumer<Version>> source) throws IOException {
        Iterator<Version> versions =
                new NewestFirst(source, limit, Runtime.getRuntime().maxMemory() / 4);
        if (!versions.hasNext()) {
            note("The key " + key + " has no version as of " + Timestamps.format(timestamp) + ".");
        }
        if (json) {
            printJson(timestamp, versions);
            return;
        }
        try (OutputStream out = streamAnswer()) {
            while (versions.hasNext()) {
                Version version = versions.next();
                byte[] value = version.value();
                String change = value == null ? "del" : "put\t" + Key.of(value);
                out.write("%d\t%s\t%s\n"
                        .formatted(version.timestamp(), Timestamps.toInstant(version.timestamp()), change)
                        .getBytes(UTF_8));
            }
        }
    }

    private void printJson(long timestamp, Iterator<Version> versions) throws IOException {
        try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
            out.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
            out.writeStartObject();
            out.writeStringField("as_of", Long.toString(timestamp));
            out.writeArrayFieldStart("versions");
            while (versions.hasNext()) {
                VersionJson.write(out, versions.next());
            }
            out.writeEndArray();
            out.writeEndObject();
            out.writeRaw('\n');
        }
    }
}
