package io.stillframe.range.host;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Strands;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * What a node's replicas run on.
 *
 * @param first the range thread that is always at work. It also has the timers, and the sockets to peers
 * @param loop the node's loop, whose strands are the range loops
 * @param writer runs each task while no other writer does, in the order in which all writers were given theirs
 * @param writers one for each range loop
 */
public record RangeThreads(Loop first, Loop loop, Executor writer, List<? extends Executor> writers) {
    public static RangeThreads start(Environment environment) {
        int count = environment.rangeLoops();
        Loop first = environment.newServingLoop("ranges");
        List<Executor> writing = Stream.generate(() -> environment.newWorkers("writer", 1))
                .limit(count)
                .toList();
        if (count == 1) {
            return new RangeThreads(first, first, writing.getFirst(), writing);
        }
        Stream<Loop> helpers =
                Stream.generate(() -> environment.newLoop("ranges")).limit(count - 1);
        Loop loop = Strands.on(Stream.concat(Stream.of(first), helpers).toList(), first, environment);
        Loop writer = Strands.on(writing, first, environment);
        return new RangeThreads(
                first,
                loop,
                writer,
                Stream.generate(writer::newStrand).limit(count).toList());
    }
}
