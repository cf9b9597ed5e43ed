package io.stillframe.storage.run;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.storage.row.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCompressorTest {
    private static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherTextNorBinaryValuesPayMuchSpaceForSpeed(boolean text) {
        BlockCompressor compressor = new BlockCompressor();
        Bytes file = new Bytes();
        long thoroughBytes = 0;
        for (int blocks = 0; blocks < 200; blocks++) {
            Bytes block = new Bytes();
            while (block.size() < 8000) {
                byte[] value = text ? json() : halfNoise();
                block.append(value, 0, value.length);
            }
            int at = file.size();
            compressor.compress(block, file);

            assertThat(LZ4.safeDecompressor().decompress(file.array(), at, file.size() - at, block.size()))
                    .isEqualTo(Arrays.copyOf(block.array(), block.size()));
            thoroughBytes += LZ4.fastCompressor().compress(block.array(), 0, block.size()).length;
        }

        assertThat((double) file.size()).isLessThan(1.02 * thoroughBytes);
    }

    private byte[] json() {
        return "{\"id\":%d,\"amount\":%d,\"shop\":%d}"
                .formatted(random.nextLong(), random.nextInt(9999), random.nextInt(99))
                .getBytes(US_ASCII);
    }

    private byte[] halfNoise() {
        byte[] noise = new byte[128];
        random.nextBytes(noise);
        return Arrays.copyOf(noise, 256);
    }
}
