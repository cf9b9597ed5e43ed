package io.stillframe.range.state;

import io.stillframe.fuzz.Decoding;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.List;

/** The receipts that come with a copy, whose reader only this package sees. */
public final class ReceiptsFuzzing {
    private ReceiptsFuzzing() {}

    public static void check(byte[] input) {
        for (LogForm form : LogForm.values()) {
            Decoding.check(input, bytes -> withReceipts(form, bytes), RangeState::encodeReceipts);
            Decoding.check(input, bytes -> RangeState.decode(form, bytes), RangeState::encode);
        }
    }

    private static RangeState withReceipts(LogForm form, byte[] bytes) {
        RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false));
        state.form = form;
        if (bytes.length > 0) {
            state.decodeReceipts(bytes);
        }
        return state;
    }
}
