package io.stillframe.examples.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import site.ycsb.ByteIterator;
import site.ycsb.StringByteIterator;

class FieldsTest {
    @Test
    void anInsertThatIsRetriedStoresTheSameFields() {
        Map<String, ByteIterator> values = Map.of("field0", new StringByteIterator("value"));
        byte[] first = Fields.of(values).encode();

        assertThat(Fields.of(values).encode()).isEqualTo(first);
    }
}
