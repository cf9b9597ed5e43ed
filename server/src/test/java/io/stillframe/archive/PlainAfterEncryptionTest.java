package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.Piece;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No plain file reaches a collection once it has a key, whatever its writer had checked before. */
class PlainAfterEncryptionTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive plain = new Archive(destination, null);
    private final History history = History.random(1, 100, 20);
    private final Random random = new Random(1);

    @BeforeEach
    void claim() {
        plain.ownership().claim(History.CLUSTER, false, random);
    }

    @Test
    void aListOfPiecesIsRefused() {
        List<Piece> pieces = history.export(plain, "full-100", history.stateAt(100));
        startEncrypting();
        Set<String> before = Set.copyOf(destination.files().keySet());

        assertThatThrownBy(() -> plain.storeList("full-100", pieces, random)).isInstanceOf(BackupRejected.class);

        assertThat(destination.files().keySet()).isEqualTo(before);
    }

    @Test
    void aFileThatWasOnItsWayIsTakenBack() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT) {
                startEncrypting();
            }
        });

        assertThatThrownBy(() -> history.export(plain, "full-100", history.stateAt(100)))
                .isInstanceOf(BackupRejected.class);

        assertThat(destination.list("data")).isEmpty();
    }

    @Test
    void aFileWhoseWriterDiedGoesWithTheLastPlainBackup() {
        history.backUp(plain, History.full(50));
        uploadAcrossTheFirstKeyAndDie();
        Archive encrypted = new Archive(destination.withoutFaults(), History.KEY);
        history.backUp(encrypted, History.full(90));
        assertThat(encrypted.unfinished()).containsExactly("full-100");

        encrypted.delete(Set.of("full-50"), 1, Runnable::run);

        assertThat(destination.withoutFaults().list("data")).containsExactly("full-90");
    }

    @Test
    void inADirectoryAFileWhoseWriterDiesNeverLands(@TempDir Path folder) throws IOException {
        uploadAndDie(folder, Runnable::run, () -> startEncrypting(folder));

        assertThat(dataFilesIn(folder)).containsExactly("started");
    }

    @Test
    void norDoesOneThatBeginsJustAfterTheKey(@TempDir Path folder) throws IOException {
        uploadAndDie(
                folder,
                check -> {
                    startEncrypting(folder);
                    check.run();
                },
                () -> {});

        assertThat(dataFilesIn(folder)).containsExactly("started");
    }

    @Test
    void theDraftOfADeadWriterGoesWithItsBackup(@TempDir Path folder) throws IOException {
        Archive archive = new Archive(new DirectoryDestination(folder), null);
        for (String id : List.of("failed", "deleted", "running")) {
            archive.mark(id);
            Files.write(folder.resolve("data/" + id + ".0123.data.4567.tmp"), new byte[9]);
        }
        assertThat(archive.unfinished()).containsExactly("deleted", "failed", "running");

        archive.discard("failed");
        archive.deleteUnfinished("deleted", 1);

        assertThat(dataFilesIn(folder)).containsExactlyInAnyOrder("started", "running.0123.data.4567.tmp");
    }

    @Test
    void inAnObjectStoreAFileWhoseWriterDiesNeverLands() {
        uploadAcrossTheFirstKeyAndDie();

        KnownIssue.expectedToFail(
                "full-100",
                () -> assertThat(destination.withoutFaults().list("data")).isEmpty());
    }

    /** The writer makes no call after its first upload, whose check is given to the test to run. */
    private void uploadAndDie(Path folder, Consumer<Runnable> checking, Runnable afterCheck) {
        Destination directory = new DirectoryDestination(folder);
        AtomicBoolean dead = new AtomicBoolean();
        Destination mortal = (Destination) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, method, arguments) -> {
                    if (dead.get()) {
                        throw MemoryDestination.outage();
                    }
                    if (arguments != null && arguments[arguments.length - 1] instanceof Runnable check) {
                        arguments[arguments.length - 1] = (Runnable) () -> {
                            checking.accept(check);
                            afterCheck.run();
                            dead.set(true);
                        };
                    }
                    try {
                        return method.invoke(directory, arguments);
                    } catch (InvocationTargetException failure) {
                        dead.set(true);
                        throw failure.getCause();
                    }
                });
        Archive writer = new Archive(mortal, null);
        writer.ownership().claim(History.CLUSTER, false, random);
        writer.mark("full-100");
        assertThatThrownBy(() -> history.export(writer, "full-100", history.stateAt(100)))
                .isInstanceOf(ArchiveException.class);
    }

    private static List<String> dataFilesIn(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder.resolve("data"))) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> path.getFileName().toString())
                    .toList();
        }
    }

    private void startEncrypting(Path folder) {
        new Archive(new DirectoryDestination(folder), null)
                .ownership()
                .changeKey(History.CLUSTER, History.KEY, null, random);
    }

    private void uploadAcrossTheFirstKeyAndDie() {
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT) {
                startEncrypting();
                destination.beforeEachCall((_, _) -> {
                    throw MemoryDestination.outage();
                });
            }
        });
        assertThatThrownBy(() -> history.export(plain, "full-100", history.stateAt(100)))
                .hasMessageContaining("unavailable");
    }

    private void startEncrypting() {
        plain.ownership().changeKey(History.CLUSTER, History.KEY, null, random);
    }
}
