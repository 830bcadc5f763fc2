<!-- The template of control_panel.py, which fills in the name and the socket's path. -->
<domain type="kvm">
  <name>$name</name>
  <memory unit="KiB">1048576</memory>
  <os>
    <type arch="x86_64" machine="q35">hvm</type>
  </os>
  <features><acpi/></features>
  <devices>
    <disk type="network" device="disk">
      <driver name="qemu" type="raw" cache="none" discard="unmap" error_policy="stop" rerror_policy="stop"/>
      <source protocol="nbd" name="$name">
        <host transport="unix" socket="$path"/>
      </source>
      <target dev="vda" bus="virtio"/>
    </disk>
  </devices>
</domain>
