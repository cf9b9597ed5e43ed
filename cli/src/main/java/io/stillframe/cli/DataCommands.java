package io.stillframe.cli;

import static io.stillframe.runtime.Futures.await;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.client.AsyncClient;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamp;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads and writes of one key. */
final class DataCommands {
    private DataCommands() {}

    @Command(name = "get", description = "Print a key's value. The exit status is 1 if it has none.")
    static final class Get extends ReadCommand {
        @Parameters(paramLabel = "KEY", description = Arguments.KEY_HELP)
        Key key;

        @Option(names = "--raw", description = "Print the exact bytes, without escapes or a newline.")
        boolean raw;

        @Override
        void checkUsage() {
            Validation.checkKey(key);
        }

        @Override
        void read(AsyncClient client, long timestamp) throws IOException {
            print(await(timestamp == Request.LATEST ? client.get(key) : client.getAsOf(key, timestamp)));
        }

        @Override
        void read(Archive archive, Chain chain) throws IOException {
            Iterator<Version> found = archive.scan(chain, span());
            if (!found.hasNext()) {
                throw new Failure("the key " + key + " has no value as of " + Timestamps.format(chain.asOf()) + ".");
            }
            print(found.next());
        }

        @Override
        Span span() {
            return new Span(key, key.next());
        }

        private void print(Version version) throws IOException {
            byte[] value = version.value();
            if (value == null) {
                throw new Failure("the key " + key + " has no value.");
            }
            if (json) {
                try (JsonGenerator out = Json.MAPPER.createGenerator(streamAnswer())) {
                    VersionJson.write(out, version);
                    out.writeRaw('\n');
                }
            } else if (raw) {
                try (OutputStream out = streamAnswer()) {
                    out.write(value);
                }
            } else {
                answer(version, () -> Key.of(value).toString());
            }
        }
    }

    /** A write, which may depend on the key's version. */
    abstract static class Change extends ClusterAction {
        @Parameters(index = "0", paramLabel = "KEY", description = Arguments.KEY_HELP)
        Key key;

        @Option(
                names = "--if-version",
                paramLabel = "TS",
                description = "Only if this is the timestamp of the key's value; 0 means that it has none.")
        @Nullable
        Long ifVersion;

        private record Committed(@Timestamp long ts) {}

        final void answerWith(OptionalLong committed) {
            long timestamp = committed.orElseThrow(() -> new Failure(
                    "the version of " + key + " is not " + ifVersion + ", so nothing was written. See 'get --json'."));
            answer(new Committed(timestamp), () -> "Committed at " + Timestamps.format(timestamp) + ".");
        }
    }

    @Command(name = "put", description = "Set a key's value.")
    static final class Put extends Change {
        @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE", description = Arguments.KEY_HELP)
        @Nullable
        Key text;

        @Option(names = "--file", paramLabel = "FILE", description = "Take the value from a file, such as /dev/stdin.")
        @Nullable
        Path file;

        @Option(
                names = "--ttl",
                paramLabel = "AGE",
                description = "Let the value expire after this long, such as 90s or 24h.")
        @Nullable
        Duration ttl;

        @Override
        void run() throws IOException {
            if (ttl != null && !ttl.isPositive()) {
                throw badUsage("--ttl must be more than 0.");
            }
            byte[] value = value();
            AsyncClient client = cluster().client();
            if (ttl != null) {
                answerWith(
                        ifVersion == null
                                ? OptionalLong.of(await(client.put(key, value, ttl)))
                                : await(client.putIfVersion(key, value, ifVersion, ttl)));
                return;
            }
            answerWith(
                    ifVersion == null
                            ? OptionalLong.of(await(client.put(key, value)))
                            : await(client.putIfVersion(key, value, ifVersion)));
        }

        private byte[] value() throws IOException {
            if (text != null && file == null) {
                return text.bytes();
            }
            if (text != null || file == null) {
                throw badUsage("give either VALUE or --file.");
            }
            try (InputStream in = Files.newInputStream(file)) {
                byte[] value = in.readNBytes(Limits.VALUE_BYTES_MAX);
                if (in.read() >= 0) {
                    throw new Failure(file + " is larger than a value may be, " + Text.bytes(value.length) + ".");
                }
                return value;
            }
        }
    }

    @Command(name = "del", description = "Delete a key.")
    static final class Delete extends Change {
        @Override
        void run() {
            AsyncClient client = cluster().client();
            answerWith(
                    ifVersion == null
                            ? OptionalLong.of(await(client.delete(key)))
                            : await(client.deleteIfVersion(key, ifVersion)));
        }
    }
}
