package dev.stagewrite.jdbc;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Wrapper;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Implements a JDBC interface by the public methods of a subclass that have its signatures. Any
 * other call is refused unless the subclass forwards it, so no call of Arrow's driver is reached
 * before it has been checked.
 */
abstract class Calls<T extends Wrapper> implements Wrapper {
  private static final Map<Class<?>, Map<Method, Optional<Method>>> IMPLEMENTATIONS =
      new ConcurrentHashMap<>();

  private final Map<Method, Optional<Method>> implementations =
      IMPLEMENTATIONS.computeIfAbsent(getClass(), unused -> new ConcurrentHashMap<>());
  private final T proxy;

  Calls(Class<? extends T> type) {
    proxy =
        type.cast(
            Proxy.newProxyInstance(
                Calls.class.getClassLoader(), new Class<?>[] {type}, this::handleCall));
  }

  final T getProxy() {
    return proxy;
  }

  /** Returns the object of Arrow's driver that answers {@code method}, or null to refuse it. */
  @Nullable Object findDelegate(Method method) throws SQLException {
    return null;
  }

  @Override
  public final <W> W unwrap(Class<W> type) throws SQLException {
    if (!isWrapperFor(type)) {
      throw new SQLException("The driver wraps no " + type.getName());
    }
    return type.cast(proxy);
  }

  @Override
  public final boolean isWrapperFor(Class<?> type) {
    return type.isInstance(proxy);
  }

  /** Runs {@code method}, whose {@code arguments} are null if it has none. */
  @Nullable Object dispatchCall(Method method, @Nullable Object @Nullable [] arguments)
      throws SQLException, ReflectiveOperationException {
    Optional<Method> implementation =
        implementations.computeIfAbsent(method, this::findImplementation);
    if (implementation.isPresent()) {
      return implementation.get().invoke(this, arguments);
    }
    Object delegate = findDelegate(method);
    if (delegate == null) {
      throw new SQLFeatureNotSupportedException(
          "The driver does not support %s.%s%s"
              .formatted(
                  method.getDeclaringClass().getSimpleName(),
                  method.getName(),
                  Arrays.stream(method.getParameterTypes()).map(Class::getSimpleName).toList()));
    }
    return method.invoke(delegate, arguments);
  }

  @SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
  private @Nullable Object handleCall(
      Object self, Method method, @Nullable Object @Nullable [] arguments)
      throws SQLException, ReflectiveOperationException {
    if (method.getDeclaringClass() == Object.class) {
      return arguments == null ? method.invoke(this) : arguments[0] == self;
    }
    try {
      return dispatchCall(method, arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof SQLException failure
          ? failure
          : ArrowFailures.convertFailure(e.getTargetException());
    }
  }

  private Optional<Method> findImplementation(Method method) {
    Optional<Method> found =
        Arrays.stream(getClass().getMethods())
            .filter(
                candidate ->
                    candidate.getName().equals(method.getName())
                        && Arrays.equals(candidate.getParameterTypes(), method.getParameterTypes()))
            .findFirst();
    found.ifPresent(implementation -> implementation.setAccessible(true));
    return found;
  }
}
