package io.stillframe.sim.cluster;

import io.stillframe.sim.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A program on a machine of its own, which makes random requests and reports them to the history. */
interface Application {
    SimMachine machine();

    /** Makes no more requests. */
    void stop();

    boolean isIdle();

    /** May make a request at once, which must then come after the answer that another has just got. */
    default void hearOfAnswer() {}

    /** Starts those that the seed's shape asks for. */
    static List<Application> startAll(World world) {
        Shape shape = world.shape();
        int redisUsers = shape.has(Extra.REDIS) ? shape.users() / 2 : 0;
        List<User> users = IntStream.rangeClosed(1, shape.users() - redisUsers)
                .mapToObj(number -> new User(world, "user" + number))
                .toList();
        List<Application> all = new ArrayList<>(users);
        IntStream.rangeClosed(1, redisUsers).forEach(number -> all.add(new RedisUser(world, "redis" + number)));
        if (shape.has(Extra.REDIS) && !shape.has(Extra.UPGRADE)) {
            all.add(new LibraryUser(world));
        }
        users.forEach(user -> user.introduce(all));
        all.addAll(Bank.open(world, List.copyOf(all)));
        all.addAll(Tenant.startAll(world));
        if (shape.has(Extra.LARGE_VALUES)) {
            all.add(new LargeValueUser(world));
        }
        return all;
    }
}
