package io.stillframe.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShapeTest {
    @Test
    void valuesCompressToAboutHalf() {
        ByteArrayOutputStream values = new ByteArrayOutputStream();
        for (int number = 0; number < 1000; number++) {
            values.writeBytes(Values.create(number, Values.LOADED, 256));
        }
        assertThat((double) Zstd.compress(values.toByteArray()).length / values.size())
                .isBetween(0.45, 0.55);
    }

    @Test
    void anyChangedByteOfAValueIsNoticed() {
        for (int length : new int[] {16, 17, 256}) {
            for (int index = 0; index < length; index++) {
                byte[] value = Values.create(5, 77, length);
                assertThat(Values.isIntact(5, value)).isTrue();
                value[index] ^= 1;
                assertThat(Values.isIntact(5, value)).isFalse();
            }
        }
    }

    @Test
    void hotKeysOfSevenHundredMillionAreZipfianAndFarApart() {
        KeyChooser chooser = new KeyChooser(700_000_000, new TrafficOptions());
        Map<Long, Long> counts = Stream.generate(chooser::loaded)
                .limit(500_000)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        var hottest = counts.entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .limit(2)
                .toList();
        assertThat((double) hottest.get(0).getValue() / hottest.get(1).getValue())
                .isBetween(1.8, 2.2);
        assertThat(Math.abs(hottest.get(0).getKey() - hottest.get(1).getKey())).isGreaterThan(100_000_000);
    }
}
