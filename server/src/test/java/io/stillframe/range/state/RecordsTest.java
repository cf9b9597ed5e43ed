package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.peer.PeerCodec;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.peer.PeerMessage;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/**
 * A record that lies inside another must end by itself, whatever follows it. The kinds are found by reflection, so a new one
 * is tested too.
 */
class RecordsTest {
    private static final int ROUNDS = 20;

    private final Random random = new Random(0);

    /** Whether to make only what the positional form can hold. */
    private boolean positional;

    @Test
    void anAnswerWithoutAnUpperBoundTellsItsFramesClock() {
        PeerMessage sent = new PeerMessage.PromiseAnswer(8, 9, 10, 11);
        ByteWriter out = new ByteWriter(0);
        PeerCodec.write(out, new PeerFrame(1, 2, 3, 4, 5, 6, List.of(sent), List.of(7L)));
        byte[] asOf071 = Arrays.copyOf(out.toBytes(), out.toBytes().length - Long.BYTES);

        assertThat(PeerCodec.read(asOf071).messages()).containsExactly(new PeerMessage.PromiseAnswer(8, 9, 10, 3));
    }

    @RepeatedTest(ROUNDS)
    void everyPeerMessageLeavesTheNextOneUnread(RepetitionInfo round) {
        random.setSeed(round.getCurrentRepetition());
        List<PeerMessage> messages = Stream.concat(oneOfEach(PeerMessage.class), oneOfEach(PeerMessage.class))
                .toList();
        PeerFrame frame = new PeerFrame(1, 2, 3, 4, 5, 6, messages, List.of(7L));
        ByteWriter out = new ByteWriter(0);

        PeerCodec.write(out, frame);

        assertThat(PeerCodec.read(out.toBytes())).usingRecursiveComparison().isEqualTo(frame);
    }

    @RepeatedTest(ROUNDS)
    void everyPositionalCommandIgnoresTheBytesBehindIt(RepetitionInfo round) {
        random.setSeed(round.getCurrentRepetition());
        positional = true;
        oneOfEach(LogCommand.class)
                .filter(command -> !(command instanceof LogCommand.OfTransaction
                        || command instanceof LogCommand.TakeBack
                        || command instanceof LogCommand.Supply))
                .forEach(command -> {
                    byte[] encoded = PositionalWriter.encode(command, LogForm.POSITIONAL);
                    byte[] followed = Arrays.copyOf(encoded, encoded.length + 9);
                    Arrays.fill(followed, encoded.length, followed.length, (byte) 1);

                    assertThat(LogCommand.decode(followed))
                            .usingRecursiveComparison()
                            .isEqualTo(command);
                });
    }

    @RepeatedTest(ROUNDS)
    void everyPartOfEveryTaggedCommandIsReadBack(RepetitionInfo round) {
        random.setSeed(round.getCurrentRepetition());
        oneOfEach(LogCommand.class)
                .forEach(command -> assertThat(LogCommand.decode(command.encode()))
                        .usingRecursiveComparison()
                        .isEqualTo(command));
    }

    @RepeatedTest(ROUNDS)
    void everyPartOfAStateIsReadBackAndLeavesTheBytesBehindItUnread(RepetitionInfo round) {
        random.setSeed(round.getCurrentRepetition());
        Sessions sessions = new Sessions();
        oneOfEach(Outcome.class).forEach(outcome -> {
            Receipt receipt = new Receipt(random.nextInt(3), random.nextInt(1000), 0, 1, outcome, null);
            requireRoundTrip(
                    new Receipt.Replayed(receipt, 5),
                    (out, replayed) -> TaggedReceipts.writeReceipt(new FieldWriter(out), 1, receipt, 5),
                    in -> TaggedReceipts.readReceipt(FieldReader.ofOne(in).fields()));
            if (!(outcome instanceof Outcome.PastDeadline)) {
                requireRoundTrip(receipt, PositionalStates::writeReceipt, PositionalStates::readReceipt);
                sessions.add(receipt, 1);
            }
        });
        RangeState state = new RangeState(
                (RangeShape) any(RangeShape.class), (LogPosition) any(LogPosition.class), sessions.half(Span.ALL, 1));

        requireRoundTrip(
                state,
                (out, _) -> PositionalStates.writeState(out, state, state.sessions(1)),
                in -> PositionalStates.readState(in, PositionalStates::readSessions));
        state.form = LogForm.TAGGED;
        state.hash = random.nextLong();
        state.trust = (Trust) any(Trust.class);
        Fences.Fence unloaded = new Fences.Fence(FenceToken.UNLOADED, (Span) any(Span.class), 7, Long.MAX_VALUE);
        state.shape = state.shape.with(state.shape.fences().plus(new Fences(List.of(unloaded))));
        assertSame(RangeState.decode(LogForm.TAGGED, state.encode()), state);
    }

    @Test
    void aRecordOfUnknownKindIsRefused() {
        byte[] unknown = new byte[32];
        unknown[0] = 99;
        ByteWriter frame = new ByteWriter(0);
        PeerCodec.write(frame, new PeerFrame(1, 2, 3, 4, 5, 6, List.of(new PeerMessage.TimeQuery(0)), List.of()));
        // The message's tag comes before its eight bytes and the empty list of timelines.
        frame.array()[frame.size() - 10] = 99;

        for (Runnable read : List.<Runnable>of(
                () -> LogCommand.decode(unknown),
                () -> PositionalStates.readRole(new ByteReader(unknown)),
                () -> PeerCodec.read(frame.toBytes()))) {
            assertThatThrownBy(read::run)
                    .isInstanceOf(StillframeException.class)
                    .hasMessageContaining("unknown");
        }
    }

    private <T> void requireRoundTrip(T value, BiConsumer<ByteWriter, T> write, Function<ByteReader, T> read) {
        ByteWriter out = new ByteWriter(0);
        write.accept(out, value);
        long behind = random.nextLong();
        ByteReader in = new ByteReader(out.writeLong(behind).toBytes());

        assertSame(read.apply(in), value);
        assertThat(in.readLong()).isEqualTo(behind);
    }

    private static void assertSame(Object read, Object written) {
        assertThat(read).usingRecursiveComparison().isEqualTo(written);
    }

    private <T> Stream<T> oneOfEach(Class<T> type) {
        return kindsOf(type).map(kind -> type.cast(any(kind))).toList().stream();
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed() && !type.isEnum()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(RecordsTest::kindsOf)
                : Stream.of(type);
    }

    private Object any(Type type) {
        if (type instanceof ParameterizedType collection) {
            Object item = any(collection.getActualTypeArguments()[0]);
            return collection.getRawType() == Set.class ? Set.of(item) : List.of(item);
        }
        List<Class<?>> kinds = kindsOf((Class<?>) type).toList();
        Class<?> kind = kinds.get(random.nextInt(kinds.size()));
        if (kind.isEnum()) {
            return kind.getEnumConstants()[random.nextInt(kind.getEnumConstants().length)];
        }
        byte[] bytes = new byte[random.nextInt(1, 5)];
        random.nextBytes(bytes);
        return switch (kind.getSimpleName()) {
            case "long", "Long" -> Long.valueOf(random.nextLong(1, Long.MAX_VALUE) >>> random.nextInt(40));
            case "int", "Integer" -> Integer.valueOf(random.nextInt(1, 1000));
            case "boolean" -> Boolean.valueOf(random.nextBoolean());
            case "byte[]" -> bytes;
            case "long[]" -> new long[] {random.nextLong()};
            case "String" -> "text";
            case "Key" -> Key.of(bytes);
            case "Version" -> new Version(Key.of(bytes), 0, random.nextBoolean() ? bytes : null);
            case "UnchangedSince" -> construct(Condition.HasVersion.class);
            case "AtLeast" -> construct(positional ? Condition.HasVersion.class : kind);
            case "Expire", "Append", "Inspect" -> construct(positional ? Step.Set.class : kind);
            case "Lifetime" -> {
                Lifetime lifetime = (Lifetime) construct(kind);
                yield positional || lifetime.isUnlimited() ? Lifetime.UNLIMITED : lifetime;
            }
            case "Merge" -> {
                LogCommand.Merge merge = (LogCommand.Merge) construct(kind);
                yield new LogCommand.Merge(merge.rightId(), merge.freezeIndex(), merge.joinsFences() && !positional);
            }
            case "Write" -> {
                Write write = (Write) construct(kind);
                yield positional
                        ? new Write(write.conditions(), write.steps(), write.continueOnError())
                        : write.withDeadline(random.nextLong()).withScans(List.of());
            }
            case "Fences" -> new Fences(List.of((Fences.Fence) construct(Fences.Fence.class)));
            case "Failure" -> new Response.Failure(ErrorCode.TOOLARGE, "text");
            case "Failed" -> new Outcome.Failed(ErrorCode.TOOLARGE, "text");
            default -> construct(kind);
        };
    }

    private Object construct(Class<?> kind) {
        Constructor<?> widest = Stream.of(kind.getDeclaredConstructors())
                .max(Comparator.comparingInt(Constructor::getParameterCount))
                .orElseThrow();
        try {
            widest.setAccessible(true);
            return widest.newInstance(
                    Stream.of(widest.getGenericParameterTypes()).map(this::any).toArray());
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("cannot make a " + kind, failure);
        }
    }
}
