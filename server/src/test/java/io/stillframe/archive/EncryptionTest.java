package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BlockCodec;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Footer;
import io.stillframe.archive.verify.Verification;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptionTest {
    private static final String DIGITS = "0123456789abcdef".repeat(4);

    private final MemoryDestination destination = new MemoryDestination();

    @TempDir
    Path folder;

    @Test
    void aKeyFileWorksWithAnyLineEndingAndInCapitals() throws IOException {
        for (String text :
                List.of(DIGITS, DIGITS + "\n", DIGITS + "\r\n", " " + DIGITS + " \n\n", "0123456789ABCDEF".repeat(4))) {
            assertThat(EncryptionKey.read(Files.writeString(folder.resolve("key"), text))
                            .id())
                    .isEqualTo(History.KEY.id());
        }
    }

    @Test
    void anyOtherKeyFileIsRefusedWithARemedyAndWithoutItsContent() throws IOException {
        List<byte[]> contents = List.of(
                new byte[0],
                new byte[32],
                DIGITS.substring(1).getBytes(UTF_8),
                (DIGITS + "\n" + DIGITS).getBytes(UTF_8),
                ("\ufeff" + DIGITS).getBytes(UTF_8),
                DIGITS.getBytes(UTF_16));
        for (byte[] content : contents) {
            Path file = Files.write(folder.resolve("key"), content);
            assertThatThrownBy(() -> EncryptionKey.read(file))
                    .hasMessageContainingAll(file.toString(), "backup new-key")
                    .hasMessageNotContaining("89abcdef");
        }
        assertThatThrownBy(() -> EncryptionKey.read(folder.resolve("absent")))
                .hasMessageContaining("cannot read the key file");
    }

    @Test
    void aWrongOrMissingKeyIsReportedWithTheBackupButListingNeedsNone() {
        History.random(1, 20, 8).backUp(new Archive(destination, History.KEY), History.full(20));

        for (EncryptionKey key : Arrays.asList(null, EncryptionKey.parse("f".repeat(64), "another key"))) {
            Archive archive = new Archive(destination, key);
            String problem = "backup full-20 is encrypted with key " + History.KEY.id();
            assertThat(archive.list()).hasSize(1);
            assertThat(archive.verify(null, Runnable::run).problems())
                    .singleElement()
                    .asString()
                    .contains(problem);
            assertThatThrownBy(() -> archive.chain(null)).hasMessageContaining(problem);
            assertThatThrownBy(() -> archive.dump("full-20")).hasMessageContaining(problem);
            assertThatThrownBy(() -> archive.coverage().parentForIncremental(History.CLUSTER))
                    .hasMessageContaining(problem);
            assertThatThrownBy(() -> archive.deletions().removeLeftovers("full-20"))
                    .hasMessageContaining(problem);
        }
    }

    @Test
    void aPlainBackupCannotStandInForAnEncryptedOne() {
        History.backUpExactly(new Archive(destination, null), History.full(1), List.of());

        assertThatThrownBy(() -> new Archive(destination, History.KEY).chain(null))
                .hasMessageContaining("not encrypted");
        assertThatThrownBy(
                        () -> new Archive(destination, History.KEY).coverage().parentForIncremental(History.CLUSTER))
                .hasMessageContaining("To start encrypting, take a full backup");
    }

    @Test
    void theKeyAlsoVerifiesThePlainBackupsFromBeforeItButNoLaterOne() {
        History history = History.random(1, 50, 8);
        Archive plain = new Archive(destination, null);
        Archive encrypted = new Archive(destination, History.KEY);
        history.backUp(plain, History.full(10), History.incremental(10, 20));
        history.backUp(encrypted, History.withHistory(20, 30), History.incremental(30, 40));

        Verification sound = encrypted.verify(null, Runnable::run);
        assertThat(sound.problems()).isEmpty();
        assertThat(sound.backups()).hasSize(4);
        assertThat(plain.verify("inc-10-20", Runnable::run).problems()).isEmpty();

        destination.files().keySet().removeIf(name -> name.matches("data/full-10/.*data"));
        history.backUp(plain, History.full(50));
        assertThat(encrypted.verify(null, Runnable::run).problems())
                .anyMatch(problem -> problem.contains("data/full-10/"))
                .anyMatch(problem -> problem.contains("full-50 is not encrypted"));
    }

    @Test
    void anEncryptedIncrementalDoesNotVerifyOnTopOfAPlainFull() {
        History history = History.random(1, 20, 8);
        Archive encrypted = new Archive(destination, History.KEY);
        history.backUp(new Archive(destination, null), History.full(10));
        history.backUp(encrypted, History.incremental(10, 20));

        assertThat(encrypted.verify(null, Runnable::run).problems()).isNotEmpty();
    }

    @Test
    void encryptedBytesOpenOnlyWhereTheyWereWritten() {
        byte[] salt = new byte[Footer.SALT_BYTES];
        byte[] sealed = new BlockCodec("data/a/x", History.KEY, salt).pack(new byte[100], 0);

        assertThat(new BlockCodec("data/a/x", History.KEY, salt).unpack(sealed, 0, 100))
                .isEqualTo(new byte[100]);
        assertThatThrownBy(() -> new BlockCodec("data/b/x", History.KEY, salt).unpack(sealed, 0, 100))
                .hasMessageContaining("decrypt");
        assertThatThrownBy(() -> new BlockCodec("data/a/x", History.KEY, salt).unpack(sealed, 1, 100))
                .hasMessageContaining("decrypt");
    }

    @Test
    void noFileShowsAKeyOrAValue() {
        // Random text, which compression alone would leave readable.
        String secret = "Zq8vKd3Lp0Xw5RtB";
        History history = new History(1);
        IntStream.range(1, 9).forEach(time -> history.add(new Version(Key.of(secret), time, secret.getBytes(UTF_8))));
        MemoryDestination plain = new MemoryDestination();

        history.backUp(new Archive(plain, null), History.withHistory(1, 8));
        history.backUp(new Archive(destination, History.KEY), History.withHistory(1, 8));

        assertThat(plain.files().values()).anyMatch(content -> new String(content, UTF_8).contains(secret));
        assertThat(destination.files().values()).noneMatch(content -> new String(content, UTF_8).contains(secret));
    }
}
