package io.stillframe.range.state;

import static io.stillframe.range.state.FieldWriter.skippable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Write;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What this release does with the fields of a later one. */
class FieldsTest {
    private static final int NEW = 300;
    private static final Step PUT = Step.put(Key.of("k"), new byte[3]);

    @Test
    void anUnknownFieldThatMayBeSkippedChangesNothing() {
        Consumer<FieldWriter> later = out -> {
            out.varint(skippable(NEW), -1).fixed(skippable(NEW + 1), 7);
            int start = out.begin(skippable(NEW + 2));
            out.bytes(1, new byte[200]).end(start);
        };
        byte[] entry = write(List.of(PUT)).encode();
        byte[] state = taggedState().encode();

        assertThat(LogCommand.decode(with(entry, later)).encode()).isEqualTo(entry);
        assertThat(RangeState.decode(LogForm.TAGGED, with(state, later)).encode())
                .isEqualTo(state);
    }

    @Test
    void anyOtherUnknownFieldIsRefused() {
        Consumer<FieldWriter> later = out -> out.fixed(NEW, 7);

        assertThatThrownBy(() -> LogCommand.decode(with(write(List.of(PUT)).encode(), later)))
                .hasMessageContaining("unknown field 300, which a newer Stillframe wrote");
        assertThatThrownBy(() ->
                        RangeState.decode(LogForm.TAGGED, with(taggedState().encode(), later)))
                .hasMessageContaining("upgrade this node");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 125, 126, 127, 16_380, 16_381, 16_382, 2_097_147, 2_097_148, 2_097_149})
    void aNestedFieldOfAnyLengthEndsWhereItSays(int valueBytes) {
        byte[] value = new byte[valueBytes];
        Arrays.fill(value, (byte) 9);
        FieldReader in = FieldReader.of(
                with(new byte[0], out -> {
                    int start = out.begin(1);
                    out.bytes(2, value).end(start);
                    out.varint(3, 42);
                }),
                0);

        assertThat(in.next()).isTrue();
        FieldReader nested = in.fields();
        assertThat(nested.next()).isTrue();
        assertThat(Arrays.equals(nested.bytes(), value)).isTrue();
        assertThat(nested.next()).isFalse();
        assertThat(in.next()).isTrue();
        assertThat(in.varint()).isEqualTo(42);
    }

    @Test
    void aFieldCannotReachBeyondItsRecord() {
        byte[] entry = write(List.of(PUT, PUT)).encode();
        // The length of the first step's value, which is followed by that value and by the second step.
        entry[entry.length - 14]++;

        assertThatThrownBy(() -> LogCommand.decode(entry))
                .isInstanceOf(StillframeException.class)
                .hasMessageContaining("ends after its record");
    }

    @ParameterizedTest
    @EnumSource
    void aWriteOfVeryManyKeysIsKnownByItsStart(LogForm form) {
        byte[] ordinary = PositionalWriter.encode(write(Collections.nCopies(Limits.ORDINARY_KEYS_MAX, PUT)), form);
        byte[] large = PositionalWriter.encode(write(Collections.nCopies(Limits.ORDINARY_KEYS_MAX + 1, PUT)), form);

        assertThat(LogCommand.isLargeWrite(ordinary)).isFalse();
        assertThat(LogCommand.isLargeWrite(Arrays.copyOf(large, 5_000))).isTrue();
        assertThat(LogCommand.attemptIn(large).write().steps()).hasSize(Limits.ORDINARY_KEYS_MAX + 1);
    }

    private static LogCommand write(List<Step> steps) {
        return new LogCommand.Attempt(7, 1, 0, 1, new long[0], new Write(List.of(), steps, false));
    }

    private static RangeState taggedState() {
        RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false));
        state.form = LogForm.TAGGED;
        return state;
    }

    private static byte[] with(byte[] record, Consumer<FieldWriter> more) {
        ByteWriter out = new ByteWriter(0).writeRaw(record, 0, record.length);
        more.accept(new FieldWriter(out));
        return out.toBytes();
    }
}
