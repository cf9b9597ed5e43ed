package io.stillframe.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncReaderTest {
    private static final int DEPTH = 8;
    private static final int MILLISECOND = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] content = new byte[(1 << 20) + 17];
    private Path path;
    private RandomReader direct;
    private AsyncReader reader;

    private enum Outcome {
        RIGHT,
        WRONG,
        DECLINED
    }

    private final class Read implements AsyncReader.Receiver {
        private final int offset;
        private final int length;
        private Outcome outcome;

        Read(RandomReader file, int offset, int length) {
            this.offset = offset;
            this.length = length;
            reader.add(file, offset, length, this);
        }

        @Override
        public void onRead(byte[] bytes) {
            end(Arrays.equals(bytes, 0, length, content, offset, offset + length) ? Outcome.RIGHT : Outcome.WRONG);
        }

        @Override
        public void onDeclined() {
            end(Outcome.DECLINED);
        }

        Outcome await() throws IOException {
            while (outcome == null) {
                reader.exchange(MILLISECOND);
            }
            return outcome;
        }

        private void end(Outcome how) {
            assertThat(outcome).isNull();
            outcome = how;
        }
    }

    @BeforeEach
    void open(@TempDir Path directory) throws IOException {
        AsyncReads.assumeSupportedIn(directory);
        random.nextBytes(content);
        path = Files.write(directory.resolve("file"), content, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        direct = RandomReader.open(path, true);
        // This learns the size of a sector.
        direct.tryRead(513, new byte[1], 1);
        reader = new AsyncReader(DEPTH);
    }

    @AfterEach
    void close() throws IOException {
        if (reader != null) {
            reader.close();
            direct.release();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void batchesOfAnyPartsComeBackWhole(boolean directly) throws IOException {
        RandomReader buffered = RandomReader.open(path, false);
        Files.readAllBytes(path);
        for (int batch = 0; batch < 50; batch++) {
            List<Read> reads = IntStream.range(0, DEPTH)
                    .mapToObj(number -> {
                        int length = 1 + random.nextInt(1 << random.nextInt(15));
                        int last = content.length - length;
                        return new Read(
                                directly ? direct : buffered, number == 0 ? last : random.nextInt(last), length);
                    })
                    .toList();
            for (Read read : reads) {
                assertThat(read.await()).isEqualTo(Outcome.RIGHT);
            }
        }
        buffered.release();
    }

    /** Which of the two depends on how fast the disk is. */
    @Test
    void aBufferedReadThatThePageCacheLacksComesBackWholeOrIsDeclined() throws IOException {
        RandomReader buffered = RandomReader.open(path, false);
        for (int batch = 0; batch < 20; batch++) {
            PageCache.drop(path);
            List<Read> reads = random.ints(DEPTH, 0, content.length - 5000)
                    .mapToObj(offset -> new Read(buffered, offset, 5000))
                    .toList();
            for (Read read : reads) {
                assertThat(read.await()).isIn(Outcome.RIGHT, Outcome.DECLINED);
            }
        }
        buffered.release();
        assertThat(buffered.tryAcquire()).isFalse();
    }

    @Test
    void aReadThatIsTooLongOrComesUpShortIsDeclined() throws IOException {
        assertThat(new Read(direct, 0, 100_000).await()).isEqualTo(Outcome.DECLINED);
        assertThat(new Read(direct, content.length - 1, 2).await()).isEqualTo(Outcome.DECLINED);
        assertThat(new Read(direct, 2 * content.length, 2).await()).isEqualTo(Outcome.DECLINED);
    }

    @Test
    void aReadThatTheKernelRefusesIsDeclinedAndTheRestOfItsBatchGoesOn() throws IOException {
        RandomReader folder = RandomReader.open(path.getParent(), false);
        Read before = new Read(direct, 0, 10);
        Read refused = new Read(folder, 0, 10);
        Read after = new Read(direct, 10, 10);

        assertThat(List.of(before.await(), refused.await(), after.await()))
                .containsExactly(Outcome.RIGHT, Outcome.DECLINED, Outcome.RIGHT);
        folder.release();
    }

    @Test
    void aReadBeyondTheDepthIsDeclined() {
        List<Read> reads = IntStream.rangeClosed(0, DEPTH)
                .mapToObj(offset -> new Read(direct, offset, 10))
                .toList();

        assertThat(reads.stream().filter(read -> read.outcome != null)).containsExactly(reads.getLast());
        assertThat(reads.getLast().outcome).isEqualTo(Outcome.DECLINED);
    }

    @Test
    void aFileThatIsClosedAndDeletedUnderAReadStaysOpenUntilThatHasEnded() throws IOException {
        RandomReader file = RandomReader.open(path, false);
        Files.readAllBytes(path);
        Read read = new Read(file, 5, 10);
        file.release();
        Files.delete(path);
        RandomReader other = RandomReader.open(Files.write(path, new byte[100]), false);

        assertThat(read.await()).isEqualTo(Outcome.RIGHT);
        assertThat(new Read(file, 5, 10).await()).isEqualTo(Outcome.DECLINED);
        other.release();
    }

    @Test
    void closingEndsEveryReadAndLetsGoOfItsFile() throws IOException {
        RandomReader file = RandomReader.open(path, true);
        Read submitted = new Read(file, 0, 4096);
        reader.exchange(0);
        Read prepared = new Read(file, 0, 4096);
        file.release();

        reader.close();
        reader = new AsyncReader(DEPTH);

        assertThat(submitted.outcome).isIn(Outcome.RIGHT, Outcome.DECLINED);
        assertThat(prepared.outcome).isEqualTo(Outcome.DECLINED);
        assertThat(file.tryAcquire()).isFalse();
    }
}
