package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.BackupSpec;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The format stays readable: by every later version, and by a program that knows only its description. */
class OpenFormatTest {
    /** Written once, by the first version of the format, from {@link #fixtureHistory}. Never regenerate them. */
    private static final Path FIXTURES = Path.of("src/test/resources/backup-format-1");

    private static final Path KEY_FILE = FIXTURES.resolve("test.key");

    static final List<BackupSpec> BACKUPS =
            List.of(History.full(20), History.incremental(20, 40), History.withHistory(30, 60));

    static History fixtureHistory() {
        History history = new History(1);
        for (int time = 1; time <= 60; time++) {
            byte[] value =
                    ("value " + time).repeat(time == 35 ? 20_000 : time % 3).getBytes(UTF_8);
            history.add(new Version(Key.of("key" + time * 5 % 13), time, time % 7 == 1 ? null : value));
        }
        return history;
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "encrypted"})
    void backupsOfTheFirstFormatStillOpen(String fixture) {
        Archive archive = Archive.open(FIXTURES.resolve(fixture).toString(), fixture.equals("plain") ? null : KEY_FILE);
        History history = fixtureHistory();

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        BACKUPS.forEach(
                spec -> assertThat(History.drain(archive.dump(spec.id()))).isEqualTo(history.heldBy(spec)));
        assertThat(History.restore(archive, 25L)).isEqualTo(history.stateAt(25));
        assertThat(archive.fingerprint(archive.chain(null), Span.ALL, Runnable::run)
                        .hex())
                .isEqualTo("9b8bbe2fbe1907a1081b7daf1f48ec21");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderInAnotherLanguageSeesTheSameVersions(boolean encrypted, @TempDir Path folder) throws Exception {
        TestTools.require("zstd");
        History history = History.random(11, 200, 8_000);
        history.add(new Version(Key.of("with a deadline"), 100, new byte[3], 150));
        BackupSpec spec = History.withHistory(50, 200);
        Archive archive = Archive.open(folder.toString(), encrypted ? KEY_FILE : null);
        archive.marks().mark(spec.id());
        history.backUp(archive, spec);
        List<String> command = new ArrayList<>(List.of(
                TestTools.require("node").toString(),
                TestTools.REPOSITORY.resolve("tools/read-backup.mjs").toString(),
                folder.toString(),
                spec.id()));
        if (encrypted) {
            command.add(KEY_FILE.toString());
        }

        Process reader = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(reader.inputReader(UTF_8).lines().toList())
                .isEqualTo(history.heldBy(spec).stream()
                        .map(OpenFormatTest::dumpLine)
                        .toList());
        assertThat(reader.waitFor()).isZero();
    }

    private static String dumpLine(Version version) {
        return "{\"key\":%s,\"ts\":\"%d\",\"value\":%s%s}"
                .formatted(
                        base64(version.key().bytes()),
                        version.timestamp(),
                        base64(version.value()),
                        version.hasDeadline() ? ",\"expires\":\"" + version.expires() + '"' : "");
    }

    private static String base64(byte @Nullable [] bytes) {
        return bytes == null ? "null" : '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    }
}
