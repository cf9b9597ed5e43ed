package io.stillframe.archive.destination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.stillframe.archive.Archive;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryDestinationTest extends DestinationContract {
    @TempDir
    Path folder;

    @Override
    Destination destination() {
        return Destinations.open(folder.resolve("new collection").toString());
    }

    /** On a local disk it is written past the page cache, in whole blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, (1 << 20) + 1, 3_000_001})
    void aLargeFileHasExactlyItsPartsWhichCanBeStoredAgain(int bytes) throws IOException {
        byte[] content = new byte[bytes];
        new Random(bytes).nextBytes(content);
        ByteBuffer whole = ByteBuffer.allocateDirect(bytes).put(content);
        List<ByteBuffer> parts = IntStream.iterate(0, at -> at < bytes, at -> at + 70_001)
                .mapToObj(at -> whole.slice(at, Math.min(70_001, bytes - at)))
                .toList();

        for (String name : List.of("first", "second")) {
            new DirectoryDestination(folder).putInExistingFolder(name, parts, UploadLimits.patient(bytes));
            assertThat(folder.resolve(name)).hasBinaryContent(content);
        }
    }

    /** Linux refuses a link to a folder with EPERM, which is also its answer on a file system that has no links. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aShareWithoutHardLinksIsRefusedByName() throws IOException {
        Path unlinkable = Files.createDirectory(folder.resolve("unlinkable"));

        assertThatThrownBy(() -> new DirectoryDestination(folder).link(folder.resolve("name"), unlinkable))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("has no hard links");
    }

    @Test
    void aHoldGetsTheGroupOfTheManifestsSoThatTheirOwnerCanReadIt() throws IOException {
        UnixSystem user = new UnixSystem();
        LongStream groups = user.getUid() == 0 ? LongStream.of(62001) : LongStream.of(user.getGroups());
        int group = (int)
                groups.filter(id -> id != user.getGid()).findFirst().orElseGet(() -> abort("needs a second group"));
        Files.setAttribute(Files.createDirectory(folder.resolve("manifests")), "unix:gid", group);

        new DirectoryDestination(folder).put("holds/standby.hold", List.of(new byte[1]));

        assertThat(Files.getAttribute(folder.resolve("holds"), "unix:gid")).isEqualTo(group);
        assertThat(Files.getAttribute(folder.resolve("holds/standby.hold"), "unix:gid"))
                .isEqualTo(group);
    }

    @Test
    void aDeletionByRootLeavesTheLogToTheOwnerOfTheData() throws IOException {
        assumeTrue(new UnixSystem().getUid() == 0, "needs root");
        Archive archive = new Archive(new DirectoryDestination(folder), null);
        archive.marks().mark("unfinished");
        Files.setAttribute(folder.resolve("data"), "unix:uid", 62001);
        Files.setAttribute(folder.resolve("data"), "unix:gid", 62002);

        archive.reindex();
        archive.deletions().deleteUnfinished("unfinished");

        for (String name : List.of("log", "log/9999999996.3", "log/9999999996.3.copy")) {
            assertThat(Files.readAttributes(folder.resolve(name), "unix:uid,gid"))
                    .containsEntry("uid", 62001)
                    .containsEntry("gid", 62002);
        }
    }

    @Test
    void aPathThatIsAFileIsRefusedForGood() throws IOException {
        Path file = Files.writeString(folder.resolve("file"), "text");

        for (Path root : List.of(file, file.resolve("below"))) {
            Archive archive = Archive.open(root.toString(), null);
            for (Runnable call : List.<Runnable>of(() -> archive.marks().mark("job"), archive::list)) {
                assertThat(catchThrowableOfType(ArchiveException.class, call::run))
                        .hasMessageContaining("not a directory")
                        .matches(error -> !error.isRetryable());
            }
        }
    }

    @Test
    void aFileServersOwnFolderGoesWithTheBackupThatItLiesIn() throws IOException {
        Destination collection = new DirectoryDestination(folder);
        collection.put("data/one/.AppleDouble/.Parent", List.of());
        collection.put("data/other/file", List.of());

        collection.delete(List.of("data/one/.AppleDouble"));

        assertThat(collection.list(Layout.DATA)).containsExactly("other");
        assertThatThrownBy(() -> collection.delete(List.of("data/other"))).isInstanceOf(ArchiveException.class);
    }

    @Test
    void theFolderOfHoldsStaysWithTheRightsThatItWasGiven() {
        Destination collection = new DirectoryDestination(folder);
        collection.put(Layout.HOLDS + "/reader.hold", List.of());

        collection.delete(List.of(Layout.HOLDS + "/reader.hold"));

        assertThat(folder.resolve(Layout.HOLDS)).isEmptyDirectory();
    }

    /** Opening a named pipe hangs until it has a writer, as a read of a hung share does. */
    @Test
    void readsThatHangHoldUpNoOtherCollections() throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        int hung = 2 * Runtime.getRuntime().availableProcessors();
        CountDownLatch begun = new CountDownLatch(hung);
        Executor reads = Destinations.open(folder.toString()).concurrentReads();
        List<FutureTask<Boolean>> opens = Stream.generate(() -> new FutureTask<>(() -> {
                    begun.countDown();
                    FileChannel.open(pipe).close();
                    return true;
                }))
                .limit(hung)
                .toList();
        opens.forEach(reads::execute);
        try {
            assertThat(begun.await(60, TimeUnit.SECONDS))
                    .as("every read has a thread")
                    .isTrue();
            assertThat(CompletableFuture.supplyAsync(
                            () -> destination().list("data"), destination().concurrentReads()))
                    .succeedsWithin(Duration.ofMinutes(1));
        } finally {
            try (FileChannel _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                for (FutureTask<Boolean> open : opens) {
                    open.get();
                }
            }
        }
    }

    @Test
    void aWriteThatFailsLeavesNoDraftBehind() {
        destination().put("data/a/taken/file", List.of(new byte[1]));

        assertThatThrownBy(() -> destination().put("data/a/taken", List.of(new byte[1])))
                .hasMessageContaining("cannot write");
        assertThat(destination().list("data/a")).containsExactly("taken");
    }

    @Test
    void readingCreatesNothingAndAnEmptiedFolderGoes() {
        assertThat(new Archive(destination(), null).list()).isEmpty();
        assertThat(folder).isEmptyDirectory();

        destination().put("data/a/file", List.of(new byte[1]));
        destination().delete(List.of("data/a/file"));

        assertThat(destination().list("data")).isEmpty();
    }
}
