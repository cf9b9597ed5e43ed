package io.stillframe.range.peer;

import io.stillframe.fuzz.Decoding;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.PositionalWriter;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.ReceiptsFuzzing;

/** What one node sends another: frames, the commands in log entries, and the state that comes with a copy. */
public final class PeerFuzzTarget {
    private PeerFuzzTarget() {}

    public static void fuzzerTestOneInput(byte[] input) {
        Decoding.check(input, PeerCodec::read, PeerFuzzTarget::encode);
        Decoding.check(
                input, LogCommand::decode, command -> PositionalWriter.encode(command, LogCommand.formOf(input)));
        Decoding.check(input, RangeState::decodeOffer, RangeState::encodeOffer);
        ReceiptsFuzzing.check(input);
    }

    private static byte[] encode(PeerFrame frame) {
        ByteWriter out = new ByteWriter(0);
        PeerCodec.write(out, frame);
        return out.toBytes();
    }
}
