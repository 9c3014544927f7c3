<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- No client's text can forge an event: control characters are replaced, and each line of
           an exception is indented. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %replace([%thread] %logger{0}: %msg){'[\p{Cc}\p{Zl}\p{Zp}]', '?'}%n%replace(%replace(%ex){'[\p{Cc}\p{Zl}\p{Zp}&amp;&amp;[^\n\t]]', '?'}){'(?m)^', '  '}%nopex</pattern>
    </encoder>
  </appender>
  <logger name="io.tidemark" level="${tidemark.log:-INFO}"/>
  <!-- What procedures say with Transaction.log. -->
  <logger name="application" level="${tidemark.application.log:-OFF}"/>
  <!-- It prints a stack for each session whose client vanishes. Services log their own faults. -->
  <logger name="com.linecorp.armeria.server.AbstractHttpResponseSubscriber" level="ERROR"/>
  <!-- It prints a line for each failed handshake, without the cause. Handshakes logs those. -->
  <logger name="com.linecorp.armeria.server.HttpServerPipelineConfigurator" level="ERROR"/>
  <!-- It warns on a host with only loopback, and then makes up an ID that serves as well. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
