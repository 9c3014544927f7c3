package io.tidemark.server.app;

import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.Set;

/**
 * What a {@linkplain ClassRewriter rewritten} class calls where it would end the process. A call
 * that ended one node would be resent and end the next. This guards against a mistake, such as a
 * library that exits on bad input. It is no sandbox.
 */
@SuppressWarnings("DoNotCallSuggester") // Only rewritten classes call these.
public final class Exits {
  private static final Set<String> ALL =
      Set.of("Ljava/lang/System;exit", "Ljava/lang/Runtime;exit", "Ljava/lang/Runtime;halt");

  private Exits() {}

  public static void refuse(int status) {
    throw new IllegalStateException("an application may not end its node, with status " + status);
  }

  public static void refuse(Runtime runtime, int status) {
    refuse(status);
  }

  /** Comes before each {@link Method#invoke}. */
  public static void refuseIfExit(Method method) {
    if (isExit(method.getDeclaringClass().descriptorString(), method.getName())) {
      throw byReflection();
    }
  }

  /** Is shown each handle that a {@link MethodHandles.Lookup} returns. */
  public static void refuseIfExit(MethodHandle handle) {
    if (handle.describeConstable().filter(Exits::isExit).isPresent()) {
      throw byReflection();
    }
  }

  static boolean isExit(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle
        && isExit(handle.owner().descriptorString(), handle.methodName());
  }

  static boolean isExit(String ownerDescriptor, String method) {
    return ALL.contains(ownerDescriptor + method);
  }

  private static IllegalStateException byReflection() {
    return new IllegalStateException("an application may not end its node by reflection");
  }
}
